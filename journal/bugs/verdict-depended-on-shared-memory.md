# A resume in a new container hid a violation

**Symptom.** After a kill and a resume with an empty `/dev/shm`, a planted gap of 2,491 s was an omission.

**Cause.** The logs' written lengths were there, and their absence counted as a reboot.

**Fix.** They are in the run's `written-lengths`.

**Test.** `test_copy_has_its_own_lengths_after_the_originals_resume` in `tests/verify/test_shortened_logs.py`.
