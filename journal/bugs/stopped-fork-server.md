# A stopped fork server outlived its launcher

## Found by

A suspicion from the independent tests of the commands, which had no script until this test.

## Symptom

A fork server that was stopped during its imports remained after SIGKILL of the launcher.

## Cause

It requests the signal for the exit of its parent only in `main`.

## Fix

The server inherits a pipe whose closing makes the kernel send it SIGCONT. It then finds that its parent has exited. `preexec_fn`
was rejected, because the launcher may have threads.

## Test

`tests/cli/test_start_up_signals.py`.
