# Relays behind a planned partition passed the verdict

**Symptom.** With crosslinks only within planes, 6 of 10 relays had dozens of passes and were in no
version, with exit status 0.

**Cause.** Every satellite without a route to the quorum had its contacts closed or stopped the
clocks, whether a fault or the plan had separated it.

**Fix.** `verify/exemptions.py` compares the components with those that the contacts have without faults.

**Test.** `test_partition_in_the_contact_plan_exempts_nothing` in `tests/verify/test_progress.py`.
