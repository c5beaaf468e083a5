# The automatic split skipped species

## Found by

The independent test of users' files.

## Symptom

A species was skipped although a split with every species in training and test existed.

## Cause

Species chose their files greedily, and never revised a choice.

## Fix

A bounded local search repairs the greedy split, which stays as it is if it is valid. The problem is set splitting, so the search can still miss a solution; the species is then named.

## Test

`test_split_keeps_every_species_if_that_is_possible` in `tests/data/test_surveys.py`.
