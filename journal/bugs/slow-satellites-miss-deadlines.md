# Slow satellites delay commits and deliveries (open)

## Found by

The independent test of the core.

## Symptom

On the default constellation, a slowed aggregator, successor, replica or gateway makes a job miss rule 1, 2 or 4 of P4.

## Cause

Not confirmed. The takeover from a slow aggregator, and the transfer through a slow gateway, probably take longer than the slack.

## Fix

None was tried. The four original scenarios pass since a round stopped costing an extra sensor step, which moved their faults. That is no fix:
three of them miss again with another seed, and the fourth with its former round length. Two lost replicas beside a slow one missed only rule 4 in six variants, where the original missed rule 1, P3 and F1.

## Test

`tests/protocol/test_missed_deadlines.py` holds those variants as expected failures.

With seeds 1 to 5, the four scenarios miss a deadline in 5 of 20 jobs, and in 6 of 20 at release 8374605. Of 12,000 seeded trials from
seed 15010000, three miss P4: 15010338, 15017152 and 15020138. Each misses the same rule at that release.
