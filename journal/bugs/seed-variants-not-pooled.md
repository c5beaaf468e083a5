# Variants that set only a seed were compared as settings

## Found by

An independent test of sweeps.

## Symptom

The report ranked them against each other, with no interval.

## Cause

Only the grid's keys counted as seeds.

## Fix

Variants whose jobs have equal inputs apart from their seeds form one setting.

## Test

`tests/experiment/report/test_seed_variants.py`.
