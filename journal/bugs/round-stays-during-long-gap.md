# The round stayed on a set aggregator during a gap of over four hours

## Found by

A test of long gaps in coverage, and the removal of the verdict's excuse for them.

## Symptom

A handoff was hours late without any fault, and F1 passed.

## Cause

The search for a successor covers four hours. Without a result, the aggregator kept the round, or passed it to a satellite that was about to set too.

## Fix

It then hands off to a reachable satellite without a pass. That term is over no region, and hands off when the search finds a pass, or when its own satellite is about to have one. A longer search was no option, because the plan retains only so many blocks. The cost is one more handoff for each such gap.

The new terms exposed a false violation in geometry 10435. `verify` took the predecessor's ending pass for the next one, and so did not see that the satellite with the next pass was cut off.

The same handoff applies if every satellite with a pass is suspected. With half of the contacts failed, it is now in time, but the idle satellite then holds the round for hours,
and a pass can be missed, as it was before. That was [another bug](probes-repeat-failed-links.md).

## Test

`tests/protocol/test_long_coverage_gap.py`
