# A lost receipt postponed a relay's query

## Found by

A campaign of seeded trials with carriers, in seed 3577000367, which has no fault.

## Symptom

A relay's upload was merged at once, but it learned that 1,300 s later, and missed rule 5 of P4.

## Cause

The receipt of the first part never counted, although the carrier sent it three times on a lossy link. So the relay ignored the others, and uploaded again to a carrier that arrived much later. It asks for an outcome only from the earliest arrival that it knows.

## Fix

A receipt after a gap still counts for that earliest arrival.

## Cost

Earlier queries after a lost or reordered receipt. The relay still repeats the upload until it has the outcome.

## Test

`tests/protocol/test_carriers.py`, the case `first_receipt_is_lost_three_times`
