# A kill left a temporary file in `artifacts/`

Found by a review of the artifacts' code.

## Symptom

The hidden `.tmp` file of an interrupted copy stayed after a resume.

## Cause

No command searched `artifacts/` or `snapshot/`, because the user's code may write such names too.

## Fix

A continuation deletes the files there that have the copy's exact name: a dot, 32 hexadecimal digits and `.tmp`.

## Test

`test_resume_removes_the_temporary_file_of_a_killed_copy` in `tests/user_code/test_artifacts.py`
