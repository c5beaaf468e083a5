# A sweep judged its jobs by other jobs' checks

## Found by

The independent tests of a study and of stress.

## Symptom

An invalid `[stop]` or `[energy]` value was found only after other jobs had trained. A job was refused for the model
size of another with the same `[model]` table but other clips. An extension demanded room for all versions again, and a
sweep of unequal jobs only for the smallest job's size times their number.

## Cause

The sweep built a sample of worlds that covered the values of some tables, and assembled each job's size from two of
them.

## Fix

It builds every pending job's world, with the crosslinks' checks, and uses that job's own size. The first fix built only
one seed of each setting for a cluster, whose launcher has few of the cores. That missed input which is invalid for some seeds,
so the launcher now builds them all; that cost was not measured on a cluster. The disk's need is the sum of the jobs' estimates,
less what each continued job has stored. Cost: one more construction of each job's world, in parallel, before the first
job starts.

Sixteen seeds of the tiny scenario on 4 cores of a busy machine, run alternately, took 11.6, 14.6 and 17.1 s before,
and 10.9, 15.9 and 16.5 s after. A PyTorch model's cost was not measured.

## Test

tests/experiment/test_sweep_checks.py and tests/experiment/test_open_sweep_checks.py
