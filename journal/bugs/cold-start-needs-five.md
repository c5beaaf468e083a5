# A restart ended a job that had lost two of five satellites

## Found by

The independent test of the core.

## Symptom

With two of five satellites lost, a restart of 10 s failed the job, and left an acknowledged contribution unmerged.

## Cause

A restarted replica is a new member, so two of five were left, and the cold start required five running satellites.

## Fix

A cold start needs three that can reach each other. Satellites that are down complete the set as lost members. Nothing can help if
two losses leave no three connected, as in a ring of five whose satellites link only to their neighbours.

## Test

`tests/simulation/test_small_constellations.py`. `test_resume_waits_until_enough_satellites_are_up` expected three running
satellites to wait, and now covers two and three.
