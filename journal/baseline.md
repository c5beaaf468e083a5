# The baseline

`baseline` is commit `e0f831f`, "Call the Python API by its parameter names in the examples' test".
It is the first that runs, verifies and reports the lab's sweep, and has the README and the tests.

The native kernels, shared memory and the present default strategy were written while the protocol
was, and are all older than it. So it is not an untuned starting point, and later commits gain little
against it. The untuned runtime is `a881844`: 1.11 s and 11.0 core-seconds a lab version, in one run
on a busy machine.

At the baseline, the sweep brought 40 of 40 jobs to their target with no violation, in 165 s and at
most 11 GiB: 119,000 clips/s beside the plain pool's 58,000. Other tests ran on the machine meanwhile.
