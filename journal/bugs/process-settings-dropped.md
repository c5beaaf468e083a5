# A factory's `torch.set_flush_denormal` was dropped, or reached only some hosts

## Found by

The project's own documents, which listed it as a limit.

## Symptom

The setting had no effect unless it changed one sampled step. If it did, a single job's hosts merged with it, and a sweep's standing hosts without it.

## Cause

The factory ran in a disposable child, whose model was copied without the process's settings.

## Fix

If the child's settings have changed, the job builds its own model and forks its own pool, which costs such a sweep the shared workers. The merge always keeps denormal numbers,
and `evaluate` applies the factory's settings while it computes.

## Test

The test of a process setting in `tests/experiment/test_recorded_code.py`.
