# Link tests of archive holders left no successor

## Found by

The seeded campaign, with seed 15004618.

## Symptom

On five satellites with frame loss, a handoff was 209 s late.

## Cause

The new link test of lagging holders found all four other satellites slow, one after another, and a slow satellite is no successor for 3W. One late reply fails that test.

## Fix

A holder is not marked if fewer than a quorum of satellites would be left that are neither slow nor silent. The first guard counted lost satellites as successors.

In 502 seeds, the false marks were in 9 trials, all of the profiles that kill nodes and drop or delay messages. The test was sent once, so one lost
or late message failed it. A holder must now fail two repeats too. A first attempt accepted any reply during the repeats, and then missed
a holder at 8 kbit/s, whose first reply arrived in that time. Each reply now names its repeat. A slow holder is replaced at least two ticks later than before.

## Test

`test_seed_has_no_violation[holder_tests_leave_no_successor]` in `tests/seeded/test_deadlines.py`, which failed without the guard, and
the two tests of holders in `tests/protocol/test_impaired_satellites.py`.
