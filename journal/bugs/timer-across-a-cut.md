# A timer across a named cut was refused

## Found by

A comparison with the last release.

## Symptom

A `forward` read `time.perf_counter()` before the cut and printed the elapsed time after it. If any layer read a tensor's value, the cut was refused, because the start time crossed it.

## Cause

The variables at the cut are compared with those of a reference pass, and a clock differs between any two passes.

## Fix

Two numbers count as equal if they are ascending readings of one of the `time` module's clocks, between the start of the first pass and the comparison. Each half then times itself.

Ignoring every variable that differs between two reference passes would be shorter, but a list or a sum that has both a time and a value of the clips would then cross unnoticed. A time that is scaled before the cut, or kept in an attribute, is still refused.

## Test

`test_timer_beside_a_read_after_the_cut_does_not_cross` and `test_time_that_a_rare_branch_changes_crosses` in `tests/learning/test_named_cuts.py`
