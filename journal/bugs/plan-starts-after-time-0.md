# A plan that starts after time 0 broke the handoffs

## Found by

The second independent test of the core (`plan_starts_after_time_0`).

## Symptom

Without a fault, six handoffs on a ring of 40 satellites started no term.

## Cause

All round trips followed the hop diameter at time 0, which was 0. No chains were found either.

## Fix

A plan file's diameter is sampled at up to 64 changes of its crosslinks, and the largest applies if it exceeds the first by over 25%. The tolerance keeps the timeouts of an exported constellation equal to those of its orbits in the usual case. Chains are sought from the first connected sample on. Orbits keep their diameter at time 0: no failure was seen there, and a change would alter every result.

## Test

The two tests of the hop diameter in `tests/contacts/test_plan_passes.py`.
