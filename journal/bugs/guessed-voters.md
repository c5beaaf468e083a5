# The checkers guessed the voters, and reported stalls beyond the promises

## Found by

Seeded trials (46020091, 19009211 and 52009830), and a review that traced them.

## Symptom

Both checkers reported P4 although a fault had left no quorum. In two trials an outage cut off the new members during a change of the replicas. In the third, two replicas were paused while another had restarted.

## Cause

`replicas_changed` is logged only when a change is complete, and has no incarnations. The checkers took every listed satellite for a voter from that row on, and the next row's set for a change in progress, however far ahead it was.

## Fix

`voters_changed` has each set of which a write can need a quorum, with incarnations, from the first write of a change on. Both checkers use it for exemptions and to tell which satellites are involved. So a future replica no longer excuses anything before its change begins.
For a period of format 5 or earlier, they still derive the sets. There, `verify` calls a miss `partial` if [such faults can explain it](brief-fault-hid-earlier-stall.md).

## Test

`test_outage_during_a_change_of_the_replicas_is_no_violation`, `test_pause_of_two_voters_beside_a_restarted_one_is_no_violation` and `tests/verify/test_voters.py`

## A later review

A planted row with fewer than five voters exempted a stall without any fault. Both checkers now count only listed voters as lost (`test_logged_set_of_too_few_voters_exempts_nothing`). No job has logged such a row.
