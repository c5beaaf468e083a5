# The drain ended before relays could learn their outcomes

## Found by

The independent test of the core.

## Symptom

With rounds of 8 h and no fault, merged contributions were recorded as lost.

## Cause

The relays' timeout ran from the stop, but a long round replies only `pending` until it commits. The drain also gave a relay 3W of
contact at any rate, and 48 h even if the plan listed a later contact.

## Fix

The timeout restarts at each commit. The contact must also suffice for two uploads, and a plan's file is followed to the relay's
last contact. Orbits kept the 48 h until [a later fix](drain-ends-during-upload.md).

## Test

The other tests of `tests/simulation/test_drain.py`.
