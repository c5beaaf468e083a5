# P4 expected a commit from a relay whose updates were all refused

**Symptom.** With `strategy.max_update_norm` and a corrupt relay, a gap in which only that relay had sensors violated P4.

**Cause.** Both checkers dropped a refused relay's cycle only on the last version of a failed job.

**Fix.** A relay trains once on each version. So it has no cycle while the latest version is one on which its result was refused as not valid. The refusal is the evidence, not the fault:
a corrupt relay that did not train on that version still counts as able to. Only the relay itself sees a value that is not finite or out of range, so that refusal counts only under a `corrupt_update` or at a failed job's end.
The first fix took any such refusal, and `test_gap_is_eligible_although_every_relay_diverged` failed.

**Test.** `tests/verify/test_refused_relays.py`.
