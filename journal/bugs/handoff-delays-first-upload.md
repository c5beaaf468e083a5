# A handoff delayed the commit after a gap in coverage

## Found by

Jobs on the default constellation with a high horizon, and earlier seeded campaigns.

## Symptom

Without any fault, a commit missed rule 2 of P4 by a few seconds.

## Cause

The handoff began just before the last bytes of the round's first upload arrived. The commit then waited for the takeover, and for the gateway to send the parts again.
A scan of the pass's end confirmed it: only a handoff in the last 2 s of the upload missed.

## Fix

If a round is still empty 2W after the last close, its handoff waits for an upload that should end within one control round trip, unless the commit would leave too little of
the pass for the handoff. That takes up to a round trip of the handoff's lead. An upload of one segment gives no warning, so a handoff can still precede it.

## Test

`tests/protocol/test_handoff_after_gap.py`
