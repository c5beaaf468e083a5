# Files that `data.factory` read were no inputs of a sweep's jobs

## Symptom

A data set read one file for each clip from the study. Each job of a sweep recorded 64 of its 320 files. The others were not stored, and an edit of one did not stop an extension.

## Cause

One task converts the items for the whole command, and it was the sweep's check, which records nothing. A job opened only the items that it compared.

## Fix

The conversion lists the snapshot's files that its processes have opened, and each task that uses it records them as its own inputs.

## Test

`test_files_of_a_shared_conversion_are_inputs_of_each_job` in `tests/data/test_dataset_factory.py`.
