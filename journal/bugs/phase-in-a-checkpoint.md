# A fork failed at a checkpoint during a round on a lossy link

## Symptom

Once, under load: `a checkpoint cannot hold Learner`. It needs a checkpoint, whose time is wall time, while a fork's sensors train.

## Cause

A round's lost frames kept the round's phase. A checkpoint can name only the job's own `World`, so it tried to store the phase with its learner.
In a job without a fork the phase is that `World`, so a later fork would have read its own settings for a round from before it.

## Fix

The object keeps the base version, and looks its phase up.

## Test

`tests/experiment/test_fork.py::test_round_from_before_the_fork_resumes_from_a_checkpoint` saves at 27 fixed times.
