# A host without a free descriptor counted as a crash

Found by an independent test of resource limits.

## Symptom

With a model of over 1 MiB and `ulimit -n 58`, a job exited with 0 and another digest. At 50 to 56 it failed.

## Cause

Shared values could take a quarter of the limit, which no host subtracted from its own budget. The error arose in the event loop, outside the code that fails a job, so the process died.

## Fix

Shared values get a quarter of what is left above 64, and a host subtracts that. If a host still runs out, its job fails with that error. Limits of 50, 58, 66, 72, 90 and 1,024 gave one digest.

## Cost

Under a limit of 64 or less, large values are copied.

## Test

`tests/simulation/test_host_resources.py`
