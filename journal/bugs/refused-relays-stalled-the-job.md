# A brief corruption stopped all commits, and the verdict passed it

**Found by** an independent test of corrupt relays.

**Symptom.** After a `corrupt_update` of 400 s on five of six relays, nothing committed for 14,956 s, and the verdict said "P4 ok". A fault of 200 s on all relays failed the job as diverged.
So did one corrupt relay in daylight while the others' batteries awaited sunrise.

**Cause.** A relay trained once on each version, and only a new version let it train again. Both checkers excused it until that version, whatever the fault's length.
The commit timeout counted a refused relay's sensors as able to cause a commit.

**Fix.** The relay [trains again](../further-attempts.md), and the excuse ends with the fault. The timeout ignores refused relays' sensors, and starts at the end of a corruption that has caused a refusal.
With carriers, both checkers now require the version after a refusal by D(its commit); it had no deadline.

**Tests.** `tests/protocol/test_attempts.py`, and the planted stalls in `tests/verify/test_refused_relays.py`.
