# The two checkers disagreed on three kinds of wait

## Found by

Seeded trials that compare the checkers.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 52000664 | Only `verify` reported F2. | It let the bound's turns run during an exemption. | No turn runs then, since a turn ends with an outcome, which needs a quorum. |
| 4740000021 | Only `verify` reported P4. | `checker/` charged a commit four versions' bytes instead of three. The first guess was its count of hops, which began at another satellite; that and its use of the relays' latency differed too, but not in this seed. | It times a quorum write as the manual says. |
| 4500002156 | Only `checker/` reported F2. | Its attempts started on a grid from each one's earliest time, which could meet a wake that the stated grid misses. | In both, an attempt can start when the turns end, at a commit or on the grid. Giving `checker/` only the grid let a planted late wait pass. The seed no longer showed this before the change, so the cause was found by reading. |

## Test

`test_checkers_agree_on_a_wait_that_begins_in_an_exemption`, `test_exemption_only_postpones_the_bound`, `test_attempt_can_start_between_the_steps_of_the_grid` and `test_checkers_time_a_quorum_write_alike`
