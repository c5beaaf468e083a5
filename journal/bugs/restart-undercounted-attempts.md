# A restart removed attempts from epsilon

**Found by** an independent test of further attempts under restarts.

**Symptom.** A private relay sent 26 results, of which 24 were refused as `out_of_range`, and restarted five times between them. `max_release_count` was 6.

**Cause.** Those payloads are all zeros, so only the attempt's number made their digests differ. A restart sets that number to 0, and the count is of distinct digests.

**Fix.** The digest also covers the incarnation that trained the result. A stored number would not do, because the disk can be empty or old.

**Test.** `test_attempts_before_and_after_a_restart_are_distinct_releases` in `tests/protocol/test_attempts.py`.
