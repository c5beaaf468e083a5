# The command of a format 2 fork was refused at its resume

## Found by

The independent test of the operator's tools.

## Symptom

Repeating `--fork` with `--resume` reported other settings, although none had changed.

## Cause

Format 2 stored no `round` or `admission` in `before_fork`, and the repeated command computed both.

## Fix

A resumed fork keeps its recorded `before_fork` if that describes the same phases. No cost.

The first fix also replaced the empty `before_fork` of a source that has the requested settings. A review showed that `--fork OTHER --resume` then reported the former source's fork as the result. It is refused again.

## Test

`test_command_of_a_format_2_fork_can_be_repeated` and `test_resume_of_a_fork_refuses_a_source_with_other_settings` in tests/experiment/test_format_3_forks.py.
