# The disk estimate omitted the cache and the checkpoints

## Found by

The independent test of stress.

## Symptom

A job of 150 versions passed the check of disk space with 1.25 times its estimated peak, and filled the disk after 121.

## Cause

The estimate counted only what grows with versions and contributions. The cache of contacts and moves, `contacts.csv`
and the control messages' rows grow with simulated time, and up to four checkpoints exist at once.

## Fix

The estimate has those terms. They were fitted to `du` of the tiny scenario with 100 versions (peak 19 MB) and of the
default one with 8 (206 and 303 MB in two runs, with a checkpoint every second). Cost: a job that is too short for a
checkpoint also needs their room, which about doubles the default scenario's estimate.

## Test

tests/experiment/test_estimate_limits.py
