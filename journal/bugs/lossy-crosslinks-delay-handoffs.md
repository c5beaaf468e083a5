# Crosslinks that lose or delay many messages make handoffs late (partly open)

## Found by

100 fault-free seeded trials whose crosslinks lose 40 to 60% of the messages, or delay 10 to 30% of them by up to 30 s.

## Symptom

After 69 of 1,124 terms over a region, the next one began after the setting. 15 trials violated F1, 5 P4 and 1 F2. With losses of 10 to 40% or delays of up to 10 s, none of 200 trials violated F1.

## Cause

The handoff's lead and each hop's single retry ignored the loss and the delay that the scenario states. At 50% loss, a hop took its live neighbour for silent with every fourth packet.

## Fix

- A hop retries until 1% of the packets are left, at most 15 times. Up to 10% loss, that is once, as before.
- The lead grows by the further retries and the longest delay of each of its four round trips, by at most W/2.

On the same seeds, 1 of 1,164 terms is followed late. One trial violates F1 and one P4, both with 30% of the messages late.

Costs: an aggregator hands off up to W/2 earlier, however few messages are late, and a rotation closes its round that much earlier. A hop needs a link timeout more for each retry to go around a lost neighbour.
Jobs with at most 10% loss and no late crosslink messages are unchanged.

Adding the mean delay to the control round trip was rejected without a trial: the failure timeout would grow with it, beyond the W/2 that P4 allows for a takeover.

**Open.** Delays of about a quarter of W or more on many messages. A handoff takes five messages in sequence, each over several hops, and may then take longer than a term lasts.

## Test

`tests/protocol/test_lossy_handoffs.py`, whose case `very_late` is expected to fail.
