# Training recipes

## Problem

Researchers bring AdamW, clipping, schedules, epochs and early stopping from PyTorch, and expect a training loss. Each assumes one process that holds the whole
model. A job that uses none had to keep its digests, which include the simulated times, so no message could grow.

## Clipping across the cut

The global norm needs the front's gradient, which exists only after the relay has replied. None of the rejected options was built.

| Option | Cost | Equals PyTorch |
|---|---|---|
| Each half clips by its own norm | None | Never: the two halves get different factors. |
| A second exchange in each step | Two more legs for each step, and a new message type | Yes |
| The relay sends its norm with the gradient, and delays its own step until the replies bring theirs | 4 bytes a message | With one sensor, under `splitfed_v1`, and centrally |

The third was chosen. The relay needs its new weights only for the next forward pass, which needs those replies anyway. The protocol did not change: it reads two larger sizes.

Under `merged`, ten fronts share one back, and PyTorch has no such model. The relay uses the mean of their squared norms, so a threshold means the same for any number of sensors.
Their sum would grow with `sensors_per_round`. `splitfed_v2` steps between sensors, before their fronts have a gradient, so those steps use the back's norm alone.

A tied tensor is twice in a half's vector, and must count once. The norm is NumPy's pairwise sum, because a BLAS product depends on the CPU.

## Schedules

A rate is a pure function of the base version, so a worker, a resume and a fork need no scheduler's state. The native chain takes it as a number, so plain SGD stays in one call.

A cosine's length could default to `stop.max_versions`. An extension would then change every earlier version, so `schedule_versions` is required.

The schedule does not scale the server's step. `adaptive` normalises that, so a schedule has little effect under the default strategy, as the manual says. Scaling it too would change
the formulas that both checkers recompute, and apply the factor twice under `fedavg`.

## Local epochs

| Option | Decision |
|---|---|
| One step count from the mean clip count | Rejected: a small sensor makes many passes, a large one less than one, and the weights stay equal. |
| The longest count on the links, and idle steps in the arithmetic | Rejected: it charges bytes and energy that no sensor spends. |
| A count for each sensor | Chosen |

`steps_per_round` is resolved to the largest count, so every bound that reads it stays valid. The relay sends last gradients as a separate message, so each reply still has one type.
`run.json` has the clip counts, from which `verify` finds each sensor's last step. The default fixed-point scale is pinned first, because a fork compares it before any partition exists.

The first version read a gradient's type from its first attachment. A scheduled round replaces those by all of the round's sensors, so some sensors stopped early. `verify` reported F3
in the first test. The reply now follows the receivers. 150 seeds of the fault campaign, with log-normal clip counts and clipping, had no violation.

## The training loss

| Route to the coordinator | Decision |
|---|---|
| In the contribution's header and the manifest | Rejected: it changes the links' times, and so every digest. |
| In the relays' history | Rejected: on a cluster, the coordinator cannot read that while the job runs. |
| In the observation that a relay already sends when it starts to submit | Chosen: no further message. |

The open losses are in the main loop's state, so checkpoints have them. A version's mean is in the reader's row, which resumes, forks and transfers already keep.
The native softmax bounds a probability at e^-40, so the loss is computed from the largest one and the logits' gap, and has no cap.

## The plateau

The clock waits for a version's evaluation only if that version could complete the plateau, as it does for a target. A fork with other settings resets the count:
otherwise a fork at the plateau, which is where one lowers the rate, would stop at once.

## Cost

A lab round on one core of a busy machine, as the median ratio of alternating runs: plain SGD has the same digests and time as before. Adam runs at 0.79 of its rate, and AdamW with clipping at 0.70.
Both leave the single native call, and their updates are in NumPy.
