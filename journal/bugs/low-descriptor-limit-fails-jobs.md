# A low `ulimit -n` failed every job

## Found by

An independent test of the system limits.

## Symptom

Under `ulimit -n 80`, each job failed with "52 processes need 91 file descriptors".

## Cause

The limit was checked only at the fork, after the number of processes was chosen.

## Fix

A limit under 1,000, less 48, also limits the processes of a command.

## Cost

None at the usual limit of 1,024. Under a lower one, jobs that do not share hosts also run fewer at once.

## Test

`tests/cli/test_system_limits.py::test_descriptor_limit_reduces_the_processes`. It replaces a test that expected the failure.
