# Commands believed a record without its checksum

## Symptom

With one changed digit of `preprocessing.standard_deviation` in `run.json`, `evaluate` gave another recall, `export` wrote that value, and an extension exited with 0. `verify` passed an edited `metrics.csv` and `summary.json` silently.

## Cause

Only a job's final check and the transfers compared `checksums.sha256`. `verify` did so only after another violation, and the launcher's files had no checksum. The final check found a damaged `run.json` and reported nothing, and it left a file that had lost its line unlisted, so that `sha256sum -c` passed.

## Fix

[One reader](../record-checksums.md#the-readers) checks every whole file. The final check fails the job for `run.json`, and lists every other such file as damaged. A `run.json` that has lost its line gets it again only if it equals the one that the continuation would write.

## Test

`tests/experiment/test_changed_bytes.py` changes one byte of each kind of file in turn, and runs every command. `tests/experiment/test_damaged_records.py` has the refusals and their remedies.
