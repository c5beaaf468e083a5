# Training again after a refusal

## Problem

A relay trained once on each version. If every relay that could train was refused for a defect, [nothing committed again](bugs/refused-relays-stalled-the-job.md).

## Decision

A refusal for a defect leaves the relay's base open, and the relay trains on it again. The ledger still keeps one outcome for each relay.

| Question | Option | Assessment |
|---|---|---|
| How does the core tell attempts apart? | A number in each header, outcome and reply | msgspec omits no default from an array, so every message and record would grow by a byte. [One such byte](bugs/empty-entries-changed-connected-jobs.md) has changed all histories before. |
| | The number is part of a refused result's digest | Chosen. Such a payload is never uploaded, and most are all zeros, so they needed distinct digests anyway. Both checkers and the privacy count already identify a payload by id and digest. |
| Which attempt may be merged? | Only the one after the last refusal | A payload of an earlier incarnation would be a `duplicate` of nothing merged, which no later state can confirm. |
| | The first without a defect | Chosen. It closes the base. |
| Is each refusal written? | Yes | A late copy of an earlier attempt would replace a later one's outcome before a status had carried it. |
| | Only the first on a base | Chosen. That record and the header imply the others, so any carrier can give them. A corrupt relay causes no further write. |
| When? | At once | A permanently corrupt relay would train without a pause, and spend its privacy budget and its sensors' batteries. |
| | When the next version is overdue | It spends up to 2W of P4's 3W. |
| | One, two, then four ticks after the training's end | Chosen. The wait for the refusal, which can span a gap in coverage, counts as part of it. |

Divergence is decided by the observer, which may know the faults: three refusals of every relay on one version, after the end of its corruption.
The first of the three can belong to a training that began under the fault.

## Measurements

Seeded trials got a further `corrupt_update` of all or 70% of the relays, for 2 to 40% of their period of faults, and both checkers judged them.

| Trials | Violations |
|---|---|
| 260 connected | None |
| 234 with carriers | 8. One misses the version after a refusal by 9 s, on a lossy link of under 1 kbit/s, and one by 0.03 s. The other six show no link to a refusal: a crashed station or relay, buffers of one payload, or a training without a step. |

Of 60 seeds without such a refusal, 59 kept every commit's time and digest. The other has a superseded payload, whose outcome is now written.

## Cost

No message of a job without such a refusal changes its size, so those jobs keep their histories. A relay that is always refused trains about every third of W plus its training, instead of once a version.
Its epsilon, which is the fleet's maximum, grows with that. It keeps its base version in memory until the refusal.
