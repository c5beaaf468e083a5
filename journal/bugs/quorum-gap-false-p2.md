# A close before a quorum gap violated P2

## Found by

An independent test of split constellations.

## Symptom

Under `commit_rule = "all"`, a fault-free split job had five versions with "too few contributions, although no gap in coverage needed that".

## Cause

A split core commits before the plan separates its replicas. The check of short versions knew only the gaps in the relays' coverage.

## Fix

A short round is also explained if the real crosslinks leave the replicas no quorum from W/8 before it opens until W/4 and a quorum write after it closes.

## Test

`test_only_a_nearby_quorum_gap_of_a_split_core_needs_a_short_version`, whose gap 80 s after the close is still a violation.
