# Every satellite was equally near in a contact plan without light times

## Found by

The seeded trial 19008724.

## Symptom

The commit after a coverage gap took 3 s, because its third replica was three hops away. It missed rule 2 of P4 by 0.05 s.

## Cause

Satellites were ordered by the arrival of an empty message. Without a light time it crosses any route in no slot, so the order was by index, and the aggregator never moved a quorum to its neighbours.

Wrong guess: that the failure domains excluded the neighbours.

## Fix

The order uses a message of one byte, which takes a slot for each hop. Such plans now have the changes of replicas that orbits already had. That shifts the timeline of most seeded trials.

The first replicas of a job or a cold start are still chosen with an empty message. The aggregator moves them where coverage has gaps.

## Test

`test_satellites_are_ordered_by_hop_count_on_links_without_a_delay` in `tests/protocol/test_network.py`, and the seed in `tests/seeded/test_deadlines.py`.
