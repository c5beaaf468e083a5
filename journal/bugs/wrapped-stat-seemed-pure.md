# A `forward` that tests for a file was recorded as a fixed graph

Found by the existing tests of deadlines, before any release.

**Symptom.** The result of `os.path.exists` in a `forward` became a constant of the native plan, so the job no longer noticed when it changed.

**Cause.** A workspace had begun to wrap `os.stat`. The recorder ignores the system calls of this package, and the wrapper's call counted as one.

**Fix.** The wrapper's frame is skipped like a library's.

**Test.** `test_deadline_after_the_last_round_ends_the_job` in `tests/plugins/test_rare_effects.py`.
