# On NFS, an open file failed an extension or kept a refused directory

## Found by

An independent test with an emulated NFS client.

## Symptom

An extension failed while another program read `events.log`. A refused `run` left its new directory.

## Cause

A deleted file keeps a hidden name while it is open, so its directory cannot be removed. The launcher's own lock was such a file.

## Fix

The trash may outlast a deletion, and the new directory is removed once the lock is closed.

## Test

`tests/experiment/test_open_files.py`.
