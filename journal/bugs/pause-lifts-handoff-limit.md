# A short pause lifted F1's limit of 3W

## Found by

The independent review of the code.

## Symptom

A term that was held for over 3W passed F1 if the satellites with coming passes were paused for one second at the deadline.

## Cause

`verify` tested their liveness only at that instant and at the rise, and did so for terms over a region too.

## Fix

Their common silence only stops the clock, and only for a term over no region. A pass counts if its satellite is live at any time in it. None of 500 seeds from 19000000 has a violation, but none reaches that limit either. So 48 jobs with a pass every two hours and faults of the next two satellites were run too: 45 hold the round for over 3W, and none has a violation.

## Test

The two tests of a pause of the coming satellites in `tests/verify/test_unlisted_allowances.py`.
