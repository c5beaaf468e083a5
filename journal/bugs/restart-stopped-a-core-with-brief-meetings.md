# One restart stopped a core whose replicas meet briefly

**Found by** an independent test of the readmission, with real kills.

**Symptom.** One satellite met two pairs of replicas in turn, for W/2 each. After its restart nothing committed again.

**Cause.** Splits that brief need no carriers, and only a split job's satellites could [readmit themselves](../self-readmission.md).

**Fix.** Every restarted satellite can, while the plan does not connect all satellites. It samples the plan eight times in W, because once saw only one pair.
Packets wait for their crosslinks there, so an election can win a pre-vote during a readmission. The two numbered their terms separately, and could have shared one. Both now take them from `Election.reserve_term`.

**Test.** `test_commits_continue_if_the_meetings_are_too_brief_for_carriers` and `test_readmission_and_election_never_share_a_term` in `tests/protocol/test_readmission.py`.
