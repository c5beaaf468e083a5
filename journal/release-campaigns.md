# 8,000 new seeds, and two weeks with carriers

## Question

Do the protocol and both checkers hold on seeds that no fix was tuned to, and through a week with carriers?

## Seeds

```sh
python -m tests.seeded --checker --first-seed 77000000 --seeds 1000
```

| First seed, in millions | Seeds | Code | With a finding | Findings |
|---|---|---|---|---|
| 77, 1,077 and 2,077 | 3,000 | 8970b986 | 2 | P4 |
| 4,077 | 1,000 | 4cefe2b2 | 0 | |
| 4,577 | 1,000 | 4cefe2b2 | 12 | 10 of P4, two of them without a fault; 2 [crashes of `verify`](bugs/verify-overflowed-a-narrowed-column.md) |
| 3,077, 3,177, 3,577 and 3,677 | 2,000 | 8970b986 | 28 | 14 of P4, 12 of F2, 1 of F1, 1 late takeover, 1 stall |
| 3,277 and 3,777 | 1,000 | 4cefe2b2 | 23 | 8 of P4, 13 of F2, 1 stall, 2 that [only `checker/` reported](bugs/failed-contacts-counted-as-sharers.md) |

None violated P1, P2, P3, P5 or F3. Five seeds with carriers missed a deadline without a fault, and both stalls are in the profile `disks_lost`.
ce4b07bf was not run on these seeds, so they show no gain or loss against it. Whether `plan` predicts the misses without a fault was not checked.

The 500 seeds from 3,577,000,000 ran on both commits, with 8 findings each, of which 4 are in the same seeds. One of the later four is a late repair (P3, seed 3577000224).
The 500 from 3,077,000,000 had 7 on both.

## Weeks

Both ran at 8970b986 with `--processes 1`, on the lab's fleet without crosslinks and with six stations.

| Job | Versions | Verdict |
|---|---|---|
| A Walker star at 87 degrees, and one antenna a station | 1,257 | No violation |
| `ground.toml` with `links.loss_fraction = 0.05` | 1,259 | No violation |
