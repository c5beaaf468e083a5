# An idle relay gained turns from a rolled-back disk

## Found by

The work on [unused turns](unused-turns.md) left it open.

## Symptom

Seven of 15 relays had no live sensor, and restarted every W/2 with an old disk. The others were included 25 times in 30W, against 52 with intact disks, and P4 was missed.

## Cause

A restarted relay trusts its stored priority unless the aggregator has an outcome that its disk lacks. A turn without a step has no outcome.

## Fix

The time between the last store and the boot does not count as a wait, because a rollback may have erased a turn in it. So that a relay with an intact disk keeps most of
its wait, it stores its state every W/8 from a restart until its first attempt ends. The others are now included 119 times.

Failed: a stored flag for an idle turn. The rollback usually returns to before that turn, and the others were included 31 times.

Cost: those syncs, and a restarted relay's downtime no longer counts as a wait. A job without a relay's restart does not change.

## Test

`tests/protocol/test_reservations.py`
