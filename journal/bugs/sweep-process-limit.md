# A sweep failed at the documented minimum of processes

## Found by

The independent test of stress.

## Symptom

Under a `ulimit -u` that leaves 6 processes, 9 of 16 jobs failed with EAGAIN.

## Cause

The jobs ran on standing hosts, which add a parent and a pool to a job's processes. The estimate counted no pool for one
host, and a job that fits nowhere runs anyway, alone.

## Fix

The estimate counts the pool. A local sweep with room for fewer than 16 processes gives each job its own, as
`--processes` below 16 does.

## Test

tests/experiment/test_estimate_limits.py
