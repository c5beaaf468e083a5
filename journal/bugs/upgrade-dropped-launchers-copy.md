# An upgrade would have dropped the launcher's copy of a checkpoint

**Found by** reading the importer after format 7 began, before its release.

**Symptom.** A job that format 6 had left interrupted under `--cluster` would start again from version 0. A result that a worker had retained for it would be deleted once the job was complete.

**Cause.** The importer looked for `run.json` only in increments, and format 6 had introduced the launcher's tree. A retained attempt did not record its format, so it looked like a superseded one.

**Fix.** The importer reads both kinds of copy, with the checks of `verify`. An attempt records its format, and an earlier one is named in a warning and kept.

**Test.** `tests/experiment/test_former_copies.py`, and `test_files_of_an_earlier_format_are_named_and_kept` in `tests/cluster/test_retained_attempts.py`.
