# The checkers disagreed on relays that crash in every training

**Symptom.** Every relay was down for 1 s in each 15 s. A gap of 1,920 s passed `verify`, and failed `checker/`.

**Cause.** `verify` began a relay's cycle again at each crash. P4 lets a fault of the relays make an
interval ineligible only by taking their contacts.

**Fix.** A relay's crash or pause only closes its contacts. Such a job violates P4.

**Tests.** `test_fault_of_a_relay_only_closes_its_contacts` in `tests/verify/test_progress.py`, and
`test_brief_crashes_of_every_relay_leave_an_interval_eligible` in `tests/checker/test_verdict_limits.py`.
