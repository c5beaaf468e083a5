# The checkers disagree if every relay crashes in every training

## Found by

The independent review of the fixes.

## Symptom

No version commits. `verify` finds no eligible interval, and the independent checker reports P4.

## Cause

In the cycle of `verify`, a relay's crash repeats its fetch and training. In the independent checker it only closes the contacts.

## Fix

Open. A relay that loses its memory and disk more often than it can train has no cycle, which supports `verify`. With an intact disk, a protocol that stored each step could finish, which supports the other.
Agreement needs either a more lenient independent checker or such a protocol, and neither was tried.

A stricter `verify`, in which a crash repeats nothing, was tried and dropped. It reported rule 2 for a job whose relays lose memory and disk every 3 s, less than one step, where no protocol can commit.

## Test

`test_checkers_agree_if_every_relay_crashes_in_every_training` in `tests/verify/test_known_verdict_errors.py`, an expected failure.
