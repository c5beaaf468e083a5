# A changed file in an external directory went unnoticed

## Found by

A review of the recorded limits.

## Symptom

After an edit of `features/gain.txt`, with `features` in `files.external`, an extension mixed both values and a repeated sweep kept its results, with exit status 0.

## Cause

Only listed files had a digest, because a directory can also hold the job's output.

## Fix

The input log has a digest of each file that Python code opens there, unless it is modified while the command runs. [Untracked inputs](../untracked-inputs.md#external-paths) has the options and the remaining gaps.

## Cost

A strategy that reads 1,000 external files of 64 KiB took 4.6, 6.2 and 5.2 s of CPU time in a job of two versions, instead of 4.4, 4.4 and 4.8 (alternating, on a busy machine). A call that opens new files adds one sync.

Large files cost more. In an independent test, 4 processes read 128 bytes of random files among 3,000 sparse ones of 8 MiB. The job took 24.8 s instead of 7.3 s, and the resume of the finished job 12.3 s instead of 1.4 s. Fewer samples would miss more edits, so that cost stays.

## Test

`tests/user_code/test_external_directories.py`, with an expected failure for native readers.
