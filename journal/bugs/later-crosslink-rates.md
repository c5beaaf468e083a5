# Crosslinks that slowed after the first hour broke F1 and P4

## Found by

The independent test of the core (`planned_rate_drop`).

## Symptom

A plan whose rates fell from 10,000 to 150 kbit/s at 4,000 s had four late handoffs and a gap of 1,192 s without a fault. With 150 throughout it passed.

## Cause

Every period was derived from the median rate of the plan's first hour.

## Fix

The periods use the lowest median that lasts a pass window, sampled at up to 64 of the plan's changes. The original case has 0 late handoffs of 37. Cost: such a plan has the longer timeouts and earlier handoffs also while its links are fast.

That includes rates after `stop.max_time_s`, since an extension must keep the periods. In a review, 500 s at 16 kbit/s from 25,000 s shortened the rounds of a job that ends at 6,000 s from 480 to 360 s, and `plan` called P4 infeasible. No run of such plans had a violation, with crashes or loss.

## Test

`tests/contacts/test_later_rates.py`.
