# Defaults that spoiled learning, and settings without effect

## The logit adjustment

The offsets were ln(n + 1e-8), which removes absent classes from the softmax. A batch of one class
then has no gradient, and classes that never share a batch are never told apart. A constant count
would damp a large batch's gradient more than a small one's, so the added count is proportional to the
batch: `logit_smoothing` x batch / classes.

| `logit_smoothing` | Recall at version 3, `adaptive` prototype, 12 seeds | At version 4, `fedmuon`, 100 relays, 4 seeds |
|---|---|---|
| 0 | | 0.536 |
| 0.02 or 0.03 | 0.547 | 0.527 |
| 0.1 | 0.554 | 0.530 |
| 0.3 | 0.559 | |
| 1 (learning rate 0.03, where 0.3 gave 0.561) | 0.561 | |

I expected smoothing to cost versions, as default-strategy.md found for `fedmuon`. With whitened steps
it does not, so the default is 0.4. No adjustment at all was worse on the longest task (0.52 against
0.58) and better on the noisy one (0.73 against 0.71), on one seed each.

## Staleness

A weighted mean cancels a discount that all contributions share, and a normalising optimiser would
cancel a smaller mean too. So the discount multiplies the step, after any strategy. For `fedavg` this is
FedBuff's rule.

## The fixed-point scale

The scale follows `learning_rate` x `steps_per_round`, for trained tensors only: BatchNorm statistics
move at their own rate and would overflow. A scale per payload was rejected, because the sum would no
longer be one integer array. At a learning rate of 1e-6, what remains against float64 is the rounding
of float32 weights, as in PyTorch.

## Rounds shorter than training

With 939 s of training and rounds of 480 s, the timer committed the relays that were out of step:
versions of 1, 29, 1, 29 contributions. Lengthening every such round would forbid experiments with short,
asynchronous rounds. So a round waits only if at least half of the relays contributed to its parent and
not since, it holds fewer than those, and P4 leaves the time. The same job now commits 19 to 37. If
training outlasts P4's limit too, single-contribution versions remain; `adaptive` gives them a twelfth
of a step at most, in a fleet of 12 or more.

## Settings without effect

An error for every ineffective key would break `--set data.partition=iid` on any base that names a
species count, and no resolved scenario would load. So default values are accepted, and a later layer
may supersede an earlier one, whose value is then reset so that the run's files are true. Keys about
something that the job has none of (`mean_dwell_s` with no mobile sensor) are accepted beside their cause,
since a grid over `mobile_fraction = [0, 0.3]` is natural. The rules are in `scenario/exclusions.py`.
They see only the scenario: a key that a CSV file overrides in every row is not detected.

Format 1 needs no separate code path: each former behaviour has a key, and [the migration](migration.md)
sets them.
