# The central baseline had other work and another loss than the fleet

## Found by

An independent test of pairs of learning features.

## Symptom

It trained on 5 to 10 times the fleet's clips if relays had fewer sensors than `sensors_per_round`, or if clips arrived later. Its logit adjustment used the whole pool's class counts.

## Cause

Its steps and batches followed the settings and the final clip counts, not what each relay holds.

## Fix

Each relay's share follows `count_relay_work` at the version's start, and the adjustment is the fleet's own function of each step. Versions of earlier formats keep their clip counts.

## Test

The tests of central training in `tests/plugins/test_local_epochs.py` and `tests/learning/test_learner.py`.
