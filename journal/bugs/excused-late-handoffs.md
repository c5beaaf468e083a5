# F1 excused late handoffs by a setting, or by an unrelated fault

## Found by

A review of the verdict against the promises.

## Symptom

- With `links.contact_failure_fraction = 1e-9`, a connected job passed a handoff that a planned split delayed by up to 3W, and any setting time that the aggregator reported.
- Any fault of an involved satellite earlier in the term excused a planned split.
- After the aggregator's crash, the takeover was due W/2 after its setting, however early the crash was. If it was later still, the verdict said that the satellite "set while it held the round".

## Cause

A connected job did not log which contacts failed, so the setting stood for the evidence. The other two excuses were not tied to the time at which a handoff was possible.

## Fix

The simulation logs each closed part of a planned uplink or crosslink (`contact_fault_drawn`), so the verdict has the plan. It finds the last time at which the plan gave the aggregator a quorum. Only a fault or a failed contact
that took that quorum away during the write before then excuses a late handoff. The takeover's W/2 runs from the crash, and the message names the crash.
For a period of format 5 or earlier with such a setting, F1 is `partial`.

## Test

`tests/verify/test_planned_splits.py`

## A later review

A planted record showed that the pause of a satellite with no part in the round still stopped the takeover's clock, for up to 3W. Only a fault with an involved victim now counts (`test_only_an_involved_satellites_pause_stops_the_clock_of_a_takeover`).
In 368 seeded trials with faults, that shortened 2 of 112 such deadlines, and none was missed because of it.
