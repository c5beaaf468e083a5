# `verify` passed versions far below `buffer_size`

## Found by

The independent review of the code.

## Symptom

Versions of one contribution passed under `buffer_size = 6`.

## Cause

Only a version above the size was a violation, because P4 can force a short one.

## Fix

Under continuous coverage no such round closes before W, so a short version of a shorter round violates P2. The verdict counts all short versions.

A gap also needs no early close if enough relays could complete a cycle within W/2 despite all gaps of the next 9W, so those rounds are judged too.
Before a longer gap, the close follows from the aggregator's forecast, which `verify` does not repeat: the promises say nothing of a version's size. `contacts.csv` ends with the job, so the last 9W count as such a gap.
Those versions are only counted. Recognising long rounds by `round.duration_s` was a mistake: its default exceeds 3W on short passes, which disabled the check. `run.json` has the real duration.

## Test

`tests/verify/test_short_versions.py`
