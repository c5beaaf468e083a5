# Registered modules, archives and listings escaped a job's inputs

## Found by

A check of the rules on inputs, with new studies.

## Symptom

A second study's `load_model` used the module that the first had put in `sys.modules`. A ZIP file on `sys.path` failed to import. A sweep copied a result between equal factories that counted different files.
In a moved study, a strategy that opened a file by its former absolute path gave a false violation of P2.

## Cause

The private `sys.modules` wrote through to the real one. An archive's member was read as a file. Only opened files distinguished jobs.

## Fix

A user's module that the code registers belongs to its factory, and is in the real table only while that runs. An archive is an opened file. A trace notes whether a factory lists or tests files, and such jobs are equal only if the factories' paths are.
An uncaught `FileNotFoundError` for a recorded file now counts as a changed input.

A new file that the code counts but never opens went unnoticed. Recording each listing and test was rejected, because code that numbers its logs or creates a cache's directory would be refused at every resume.
So would a study whose listed directory gains a second run. Instead, every load, resume and extension compares the model's [fingerprint](unfixed-hash-seed.md) with the job's, which also covers what a subprocess or a native library reads.
The cost is one more call of `model.factory` in `evaluate`, `predict` and `export`. Still open: an effect of under 1% on those logits, and any effect on training alone or on a plug-in.

To record what a subprocess opens by itself, a prototype outside the repository put a seccomp listener on `openat` and read each path from `/proc/PID/mem`. It found the file behind `sh read.sh`, so observation is possible.
But it cannot tell whether the result depends on a file. `git rev-parse HEAD`, which code often logs, gave `.git/HEAD` and the branch's file, and `git describe --dirty` also tracked files such as `notes.md`. As inputs, those would refuse
every load and resume after the next commit. It also needs Linux 5.5 and system call numbers for each architecture. So it was not adopted, and native libraries were not tried with it.

## Test

`tests/experiment/test_indirect_inputs.py`, whose last test is an expected failure.
