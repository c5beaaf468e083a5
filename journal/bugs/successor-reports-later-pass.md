# A successor holds the round beyond its first pass

## Found by

The seeded campaign: 19004452, 19012110, 19015777 and 19019244.

## Symptom

A successor reported the end of its second pass as its setting, and held the round through the end of the first (F1).

## Cause

`rank_passes` omits a pass that ends within the handoff's lead of the predecessor's setting. If few other satellites were usable, the search went on to the same satellite's next pass. Late messages raise the lead to about 0.7W, so ordinary passes were omitted.

## Fix

A pass is a candidate only if its satellite has no earlier one over that region after the handoff. If no other satellite can take the round, even over no region, the short pass is offered with its own end. The cost is a successor with a later pass, or one more term.

## Test

`tests/protocol/test_short_passes.py`.
