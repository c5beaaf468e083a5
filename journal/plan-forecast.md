# One forecast for `plan` and the checks of `run`

## Problem

Three forecasts each [ignored most of a job](bugs/plan-ignored-the-jobs-features.md).

## Options

| Option | Result |
|---|---|
| The real protocol without training | It is exact, but takes 0.6 CPU seconds for a version of the lab's fleet, before every `run`. It stays `--simulate-s`. |
| An event loop over sampled relays | Chosen. It takes 0.2 s for 100 versions of that fleet, and 0.9 s for three days with stations. |
| `"auto"` from the loop's staleness | Not done. A stored job derives the limit again, so another value would change its results. `"auto"` shares the loop's link tables, and had the values of ce4b07bf in 17 random jobs. |

## What failed on the way

- Without a cycle's poll and round trip, rounds of about 10 s were forecast at 0.56 of their duration.
- Without reservations, a job under `buffer` with unequal sensors was forecast at 0.39. The FedBuff example still has 46 versions for 33.
- One of 38 jobs with carriers had a wrong exclusion: a contribution near the staleness limit was merged, three hours before the next.
  So the margin of certainty applies to that limit too. The two certain exclusions among those jobs were real, and none was missed.
- A job with solar panels was forecast at 0.29 of its duration. The cause is not traced.

## Accuracy

The constants were fitted to 126 random jobs. The seeds 1000 to 1099 were new, and showed two errors:

| Error | Ratios before the correction: lowest, median, highest |
|---|---|
| The strategy's state has 1 to 6 times the model's size, not a fixed multiple. | Peak disk 0.47, 1.21, 1.80, with 5 below 0.9. Final disk 0.66, 1.11, 1.66, with 6. |
| A busy relay also fetches every version. | Relay bytes 0.12, 0.79, 1.35 |

Three of those jobs entered the second fit, so [the manual's table](../docs/reference/reports.md#the-forecast) is not untuned in those three rows.
The machine was oversubscribed, and the wall time was five times the estimate, so only the CPU time is calibrated. `MULTIPROCESS_FACTOR` has one check: 1.04 for the lab's job with 16 processes.
The peak assumes three checkpoints, which a short job does not take: 8,000 s of the lab's fleet with stations had half of it.
