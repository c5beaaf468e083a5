# The baseline

`baseline` is commit `e0f831f`, "Call the Python API by its parameter names in the examples' test".
It is the first that runs, verifies and reports the lab's sweep, and has the README and the tests.

The native kernels, shared memory and the present default strategy were written while the protocol
was, and are all older than it. So it is not an untuned starting point, and later commits gain little
against it. The untuned runtime is `a881844`: 1.11 s and 11.0 core-seconds a lab version, in one run
on a busy machine.

At the baseline, the sweep brought 40 of 40 jobs to their target with no violation, in 165 s and at
most 11 GiB: 119,000 clips/s beside the plain pool's 58,000. Other tests ran on the machine meanwhile.

## Against the baseline

`benchmarks/four_jobs.toml` without the report, on 32 idle vCPUs, three runs in turn:

| | Wall seconds | Core-seconds |
|---|---|---|
| `baseline` | 25.8, 20.9, 23.2 | 455, 363, 398 |
| `1ec92af` | 23.0, 21.6, 26.7 | 365, 351, 417 |

There is no gain above the noise. These four jobs have two sizes and run three at a time, so at most
one of them reuses processes (host-pool.md). The other changes in between were repairs, some of which
cost time: a replica now reads back its blobs before each acknowledgement.

What to try next, in the order of their share of a job's CPU time: the backward kernels, at half of
their arithmetic limit; one native call for all sensors of an exchange, where the Python around each
call now costs about as much as the call; and passing models between satellites in shared memory.
