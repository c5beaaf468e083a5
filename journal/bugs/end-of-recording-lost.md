# The end of a recording or segment was in no clip

## Found by

The independent test of users' files, and the second independent test of the clients.

## Symptom

A call in the last half clip labelled clips that held only noise.

## Cause

Clips started only at multiples of half a clip.

## Fix

The last clip ends with the segment. Around a short call, only the clips that reach its centre are kept, and the last one is used if there is none.
Adding it there too would have given each call a third, nearly equal clip.

## Test

`test_clip_of_a_call_at_the_end_holds_the_call` and the test after it in `tests/data/test_surveys.py`.
