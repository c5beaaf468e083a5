# A long plan file hid a split

**Found by** an independent test of hand-written contact plans.

**Symptom.** In a week's plan, the relays' satellites were cut off for two hours. The job ran as `connected`, and committed nothing for 7,085 s. The same plan, cut off after a day, ran as `split` without a violation.

**Cause.** The test for a split took 32 samples of the whole file, and then at most 1,500.

**Fix.** A file is sampled every W/8, whatever its length. A bisection skips each range in which the lasting crosslinks serve every pass. A job of format 5 whose mode changes continues as `split`.

The hop diameter and the slowest median rate had the same mistake: 64 samples of the crosslinks' changes. In a week's plan, a mesh that was a ring for two hours made three handoffs late. Both now also sample the last change in each W.

**Tests.** `test_slow_period_is_found_among_many_changes` in `tests/contacts/test_later_rates.py`, and `test_split_is_found_however_long_the_plan_is` in `tests/protocol/test_split_core.py`.
