# Buffers in the merge

## Problem

A buffer was parent + mean change. With a round's effective momentum a = 1 - 0.9^10 and staleness s, that is the
delayed recurrence x[v] = x[v-1] + a (target - x[v-1-s]), which is unstable from s = 2. On a slow uplink, a
`running_mean` whose true value was 5 swung between 0.1 and 10.2. The statistics also lagged the default strategy's
large steps, and a variance that changed by over 2048 ended the job as "diverged".

## Averaging values

| Option | Result |
|---|---|
| Relays send the value, or its difference from version 0 | Not built. No history is needed, but a payload is no longer a change, and 8-bit payloads would round a small variance by 1/254 of its distance from 1 in every version. |
| The aggregator keeps the buffers of the admissible bases (kept) | Payloads keep their meaning. The state grows by up to `max_staleness_versions` copies of the buffers that change; constant ones cost nothing. |

The slow-uplink case now reads 5.1, 5.0, 5.0 under `adaptive`, and 3.3, 3.3, 4.2, 4.1, 4.6, ... 5.0 under `fedavg`.
Integer buffers follow the same rule, since a flag that a stale relay sets again became 2.

## The lag

Macro recall on wildlife30: three blocks with BatchNorm, 24 relays, ideal links, mean of 2 seeds.

| Arrivals | Rule | Version 1 | 2 | 3 | 4 | 6 | 8 | 20 |
|---|---|---|---|---|---|---|---|---|
| `fresh` | Revision 1 | 0.11 | 0.22 | 0.34 | 0.41 | 0.49 | 0.52 | 0.55 |
| | Values averaged | 0.11 | 0.22 | 0.33 | 0.40 | 0.49 | 0.52 | 0.54 |
| | And the round's own statistics | 0.24 | 0.36 | 0.43 | 0.47 | 0.51 | 0.53 | 0.55 |
| `burst` | Revision 1 | 0.12 | 0.18 | 0.25 | 0.31 | 0.31 | 0.43 | 0.53 |
| | Values averaged | 0.12 | 0.15 | 0.20 | 0.21 | 0.25 | 0.33 | 0.53 |
| | And the round's own statistics | 0.17 | 0.21 | 0.29 | 0.30 | 0.37 | 0.44 | 0.53 |

[Running statistics](running-statistics.md) continues this section. Averaging values alone makes the lag worse under staleness, so the two belong together. The statistics are still one
server step old: the aggregator has no clips with which to measure new ones. The published optimisers keep PyTorch's
moving average, because a FedAvg version must equal plain PyTorch's.

Moving the buffers only partly in a small round gained at most 0.01 with `outage` arrivals. It stays, because a round
of one old contribution among 200 relays would otherwise replace the statistics of almost unchanged weights. I expected
rounds that always have 1 to 3 stale contributions to need more smoothing; they did not (0.31 and 0.48 at version 40,
against 0.33 and 0.48 with it, and 0.32 and 0.48 in revision 1).

## The range

A coarser scale would lose small variances, and a scale that follows the parent would differ between the bases in one
sum. A second word keeps the sum linear. At first only per-channel buffers got it, so that masks and filter banks did not double.
Now [all do](bugs/buffer-range.md).
