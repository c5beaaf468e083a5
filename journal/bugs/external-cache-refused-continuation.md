# A job's own log or cache refused its continuation

## Found by

An independent test of the comparison of external directories.

## Symptom

A killed job's log, or a SQLite cache that a later job of the sweep had updated, refused a continuation as a changed file. Behind a symlink, a changed input went unnoticed.

## Cause

Any open logged a digest, and only the same job's next checkpoint marked the file as output. Paths were compared without resolving symlinks.

## Fix

An open for writing marks the file as output, and the jobs of a sweep share those marks. Real paths are compared too.

## Cost

A file that is opened for writing but only read is not compared. With `files.external`, each open resolves its path. The first changed file reads the input logs of all jobs. Neither was timed.

## Test

The last tests in `tests/user_code/test_external_directories.py`.
