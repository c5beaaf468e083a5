# A queued result was installed with a flipped bit of an archive

Found by a review of the incremental copy.

## Symptom

With several results at once, an archive or an earlier checkpoint that the launcher's disk had damaged was installed.

## Cause

A backlog [omitted their read](../incremental-copy.md#reading-the-copy-back), and the worker deleted its files at the installation.

## Fix

A thread reads those files after the installation, while no result waits, and fetches each damaged one again. Only then does the worker delete the result.

## Cost

The command's exit waits for the reads. By computation, that is up to 170 s if all 40 results of `week.toml` arrive at once. It was not measured.

## Test

`tests/cluster/test_retained_attempts.py::test_worker_keeps_a_result_until_its_archives_are_read_back`, and `test_results_that_wait_replace_a_flipped_bit_of_an_archive` in `tests/experiment/test_record_copy.py`
