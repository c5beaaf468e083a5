# The last aggregator of a contact plan kept its round

## Found by

The independent test of a study (`false_f1_at_contact_plan_end`).

## Symptom

A job without faults violated F1 when it outlasted its plan.

## Cause

A successor's pass had to outlast the aggregator's by a handoff's lead. The only later pass ended 32 s later, so no handoff began.

## Fix

The report blamed `verify`, but a satellite in view did exist, so the protocol changed instead: without any other candidate, the latest short pass receives the handoff.

## Test

`test_last_short_pass_receives_the_handoff` in `tests/contacts/test_plan_passes.py`.
