# A plug-in with a TensorBoard writer blocked the job

## Found by

The independent test of the clients.

## Symptom

An algorithm that logged through a `SummaryWriter` stopped the job after a few versions. Release 8374605 ran it.

## Cause

The trial rounds left idle witnesses in the coordinator, and its forked workers reused them. A fork copies no thread, so the writer's queue filled.

## Fix

Idle witnesses are kept by process id. Clearing them after a fork would run their destructors, which can wait for the same thread. Each worker creates one more object for each plug-in.

## Test

`test_no_object_is_called_without_its_thread` in tests/plugins/test_witness_state.py.
