# A fault anywhere started rule 5's bound again

## Found by

A review of the verdict against the promises.

## Symptom

Once one fault delayed D, every other disturbed link of that time counted too, even another relay's. The latest of them set the restart.

## Cause

A status takes every route, so the check took every link for one on its way.

## Fix

In both checkers, a link counts only if the plan lets the status reach it, and go on from it to the relay by the plan's D.

## Test

`test_fault_off_the_way_back_starts_no_bound_again`

## The same for headers

If only a header may have travelled, every satellite that the relay could see counted as its holder. Now only one to which the relay sent a message does: `test_satellite_that_got_no_message_holds_no_header`.
