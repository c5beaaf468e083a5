# A joined result lost an edit, or could not be installed

## Symptom

- A file in `artifacts/` or `superseded/` that the user saved during an extension returned to its former content. An artifact named `.NAME.tmp` was absent.
- With `jobs/` a symbolic link to another file system, the first result was published and never installed. From then on, joined commands exited with 75 and a plain sweep with 1.
- A dangling link among the artifacts failed each fetch of the job.

## Cause

The installation moved only those of the user's files that the result lacked, and the result had the copies that were fetched before the extension. The copy skipped every name
of a temporary file, and followed every link. A `rename` cannot cross file systems, and the journal's entry precedes it.

## Fix

A file that is newer than its copy replaces it. Both times are the file server's, since the copy keeps its source's. The copy takes every name, and leaves a dangling link to the installation.
Files in the target of a linked subdirectory stay there. A command refuses a `jobs/` on another file system before it joins.

## Test

`tests/joining/test_results.py`, and `test_job_directory_on_another_file_system_is_refused` in `tests/joining/test_restarts.py`.
