# One payload got two different outcomes

**Found by** an independent test of relays whose disks are rolled back.

**Symptom.** A payload that an old disk returned twice was `superseded` and then `stale`, or `duplicate` and then `superseded`. `verify` passed the first, and `checker/` both.

**Cause.** The aggregator derived the outcome of a replaced base from the latest version, so the answer changed with time. `duplicate` depended on the relay's last outcome, which a later base replaces.

**Fix.** Each reason now follows from facts that never change. A header's defect is its reason in every state. `duplicate` needs a merged payload under the id, because a refusal for a defect leaves the id open.
`superseded` is the only answer that time can change, so it is written to the record before the relay learns it. That adds about 50 bytes to the record for each such payload, which needs a rollback.
Both checkers report any two different decisions.

**Tests.** `tests/protocol/test_repeated_outcomes.py`, the ledger's tests in `tests/protocol/test_attempts.py`, and `test_superseded_work_may_not_be_refused_later`.
