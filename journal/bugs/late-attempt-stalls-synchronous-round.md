# A further attempt stalled a round without a deadline

**Found by** an independent test of the core and carriers.

**Symptom.** Under `commit_rule = "all"` without a deadline, one relay was always corrupt and another for 900 s. No version followed the first, and five acknowledged contributions were never committed.

**Cause.** The second relay's further attempt joined round 2 with base 0, and it then had nothing to add to that round. The wait ended only when every relay had an outcome for the latest base.

**Fix.** Under `all`, a relay in the open round's manifest counts as finished, whatever its base. Under `buffer` it can still contribute again, so it does not. No cost.

**Test.** `tests/protocol/test_attempts.py::test_late_attempt_does_not_stall_a_round_without_a_deadline`
