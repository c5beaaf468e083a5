# Extending a job changed the encoding of its buffers

## Found by

The independent review of the fixes.

## Symptom

A job of format 4 that began before `wide_buffer_names`, with a matrix buffer or an infinite one, failed when it was extended, and no longer verified afterwards.

## Cause

The continuation chose the words from the scenario, while `run.json` and the stored sums kept the earlier ones.

## Fix

A continuation or fork sets `former_buffer_encoding` if `run.json` lacks one of the lists.

## Test

`test_job_keeps_the_encoding_of_its_run_file` in `tests/plugins/test_buffer_encodings.py`.
