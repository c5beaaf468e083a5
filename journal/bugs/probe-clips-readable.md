# The probe clips of private data were readable by all users

Found by an independent test that polled the modes of a run's files.

## Symptom

`probe-clips.safetensors` kept mode 644 if a `data.factory` read a private file, or if `data.path` was a readable directory of private arrays. With a private `.npz` it had that mode briefly, and on a cluster's launcher until the job's end.

## Cause

The file was created with the umask's mode and restricted afterwards, by the mode of `data.path` or `data.root_path` alone.

## Fix

The job and the launcher create it with mode 600. When the job ends, the launcher opens it to those who can read the test clips. A factory can take its clips from any file, so its probe stays private: another user can verify and report that run, but loads its model without the comparison of logits.

A checkpoint's copy has the logits, but not the clips.

## Test

The tests of the probe clips in `tests/user_code/test_private_files.py`
