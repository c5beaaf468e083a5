# An earlier release's job lost its target at a resume

## Found by

The independent test of the operator's tools.

## Symptom

Release 8374605 met the target before version `class_recall_versions`, and was killed in its drain. The resume ended as `target_not_reached` at version 4 of 30.

## Cause

The current rule for `stop.min_class_recall` judged the stored versions, while the cold start kept the logged stop. The rule for a species without clips had the same defect.

## Fix

A job with `former_format_version` keeps its release's rule for the floor, as it does for the comparison. So do its forks and the jobs that are added to its sweep, which stay comparable: they can meet the floor with fewer versions, and ignore a species without clips.

## Test

`test_job_of_a_former_format_keeps_its_target_version` in `tests/experiment/test_class_recall_window.py`.
