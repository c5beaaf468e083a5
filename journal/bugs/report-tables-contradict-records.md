# Three groups of a report's entries contradicted the run's records

## Symptom

- The Faults table gave a commit gap of 480 s for an outage that stopped commits for 5,064 s. A sweep's short job page had no longest gap.
- The column "Over" named a region that the new aggregator had not reached, in 10 of 14 handoffs.
- A fork that changed the learning rate also listed a change of `training.fixed_point_bits`. Failed jobs were in a sweep's recall figures, but not in their CSV files.

## Cause

- The table took the gap around the fault's start. The round that is open when an outage begins still commits on time, so the long gap is the next one. A gap that lasted until the end of training was in no row.
- The column was the term's anchor. A successor takes over before its pass, so that the round is there when the relays are.
- A fork records the source's number of bits where the default would otherwise follow the new learning rate, and the list compared the recorded keys. The CSV rows were built from the bands alone.

## Fix

- The table and `max_commit_gap_s` share one list of gaps, and a fault gets the longest that overlaps it. Both job pages get the longest gap, handoffs, rotations and cold starts from one function.
- The column is "Anchor region", beside the end of that pass. Showing the region under the satellite was rejected: it needs `contacts.csv`, which a running job lacks and the short page does not read.
- No fork can change the number of bits, so the list omits that key. Each thin line's points are rows of the CSV. A comparison of the other figures with their tables found the medians of `time_to_target` missing too.

## Test

`tests/experiment/report/test_event_tables.py`, the last two tests of `test_sweep_report.py` there, and `test_results_list_only_the_settings_that_the_user_changed` in `tests/experiment/test_fork.py`.
