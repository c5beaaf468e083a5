# The speed of the checks

## Problem

`.ci/run` took 36 minutes on 32 cores. It used 8 test workers, and ran the lint and two other environments after them.

## Changes

Single measurements on 32 vCPUs, mostly beside other work. The changes were not timed one at a time.

| Change | Measurement |
|---|---|
| `make install` compiles all bytecode in parallel, in 7 s. With `PYTHONDONTWRITEBYTECODE`, every command had compiled PyTorch from source. | `import torch` takes 2.9 s instead of 4.8. |
| A test worker for each core | With bytecode and 28 workers, the suite took 556 s and 212 CPU-minutes. Cores were 1% idle until its last 90 s. |
| Groups of 8 cores, one BLAS thread in a test's process and two in its children | Each job had forked 32 workers, and BLAS threads spun: `test_large_matrices.py` was the costliest file, at 898 s. The whole of `.ci/run` then took 160 CPU-minutes. |
| The lint and the other environments run beside the tests | They end first. |

With all of them, on an idle machine, 5,670 tests take 365 s.

Groups of 2 or 4 cores would be cheaper, but no test would reach the workers' `SCHED_IDLE` path. One thread in the children would hide faults of forking with threads.

## The quick tier

Markers by hand would have gone on about 800 functions, and would age. Whole directories would omit the cheap tests of `experiment/` and `cluster/`.
So a recorded list names the functions that take over 1 s a case or 10 s in all, and a new test is quick until it is recorded.
That left 3,600 of 5,200 cases, which took 56 s on a machine with a load of 25.
