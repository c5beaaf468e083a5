# Brief overlaps of meetings blocked a readmission

## Found by

An independent test of a split core whose meetings overlap by 2 s.

## Symptom

After one or two restarts of 20 s, nothing committed again, and the job failed at `stop.max_commit_gap_s`.

## Cause

A pre-vote succeeded in each overlap. Its election could not finish there, and its term ended that of the readmission. A replica also deferred its readmission to such elections.

## Fix

While a voter has restarted, an election begins only if the plan connects its quorum for four control round trips, and only such a quorum defers a readmission. [The design](../self-readmission.md#brief-overlaps) has the options and the safety argument.

## Cost

A meeting shorter than that no longer readmits by an election. In 5 of 160 random jobs, the longest commit gap grew by 86 to 241 s. A job without a restart is unchanged.

## Test

`tests/protocol/test_readmission.py::test_core_survives_restarts_if_its_meetings_overlap_briefly`
