# One long attempt removed a relay's bound for the whole job

## Found by

The independent review of the fixes.

## Symptom

F2 passed a constructed run in which a relay with contact was left out of 13 versions, if that relay was later paused during one training.
It also passed if the relay idled after its worker's result, or never ended that training. No real job was seen to starve a relay in these ways.

## Cause

The bound uses the relay's longest attempt in every wait, and there is none if that exceeds the staleness limit. An attempt included the relay's pauses, although a wait begins again after each.
The worker's row limited an attempt only if it was logged at or after the attempt's end, which is the time that the relay itself reports.

## Fix

The bound counts an attempt without its pauses, in both checkers. The first worker's row after an attempt's start limits it, in P4's cycle too.

An attempt that a crash or the job's end interrupted before that row at first still counted in full, because no record told it from a very slow first step.
The simulator now logs `TrainingExtended` when it starts or slows a sensor's transfer that will end later than the planned timeouts and the previous such row explain.
Such an attempt counts up to its last row, or for `max_training_duration_s` of `run.json`. An ordinary training has no such row. A run that began without that key is judged as before.

The planned timeouts were at first those of the fleet's slowest sensor, so one very slow sensor loosened this limit for every relay. They are now those of the invited sensors.

## Test

`tests/verify/test_unexplained_attempts.py`
