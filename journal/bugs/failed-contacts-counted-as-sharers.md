# Failed contacts extended the carriers' deadlines

## Found by

The comparison of the two checkers in a campaign of seeded trials, in seeds 3777000059 and 3777000259.

## Symptom

`verify` passed a miss of P4's rule 5 and one of rule 4, which `checker/` reported.

## Cause

A hop is charged one transfer for every relay that can share it. `verify` also counted the relays whose contact had failed. So a transfer no longer fitted its pass, and U or D moved to a later one.

## Fix

Only the contacts that opened count, as in `checker/`.

## Cost

No result of a job changes. With carriers and failed contacts, the bounds of P4 and F2 can be earlier.

## Test

`tests/seeded/test_deadlines.py::test_failed_contacts_of_other_relays_extend_no_deadline`
