# The reader's gap excused a round that closed late

Found by an independent test of the fix for [unrelated gaps](unrelated-gap-excused-a-violation.md).

## Symptom

A round closed 3.4 s after the deadline of P4's rule 1. Once `history/reader.log` had lost its tail and the job had made a cold start, that violation became `partial`.

## Cause

The reader's gap excused every miss of rules 1 to 3, although the manifest already proved this one: no client sees a version before its round closes.

## Fix

The gap counts only if a version that was not yet committed at the start of the wait closed by the deadline. The rule is the same with carriers. It costs one pass over the manifests for each miss, and nothing for a clean verdict.

A relay's gap still excuses a late close under rules 1 and 2, because a lost refusal can show that the interval was not eligible.

## Test

`test_readers_gap_excuses_no_round_that_closed_after_its_deadline` in `tests/verify/test_interruptions.py`
