# A user's symbolic link prevented the verdict

## Found by

The independent test of the operator's tools.

## Symptom

With `ln -s .. RUN/study`, every resume exited with 1 and saved no verdict. Any change to a user's file made the saved one stale.

## Cause

The verdict's digest covered everything in the directory, and followed links. So did the copy of a sweep's equal job.

## Fix

The digest covers the scenario and the job's own files. The copy omits the user's links.

## Test

`tests/experiment/test_foreign_entries.py`.
