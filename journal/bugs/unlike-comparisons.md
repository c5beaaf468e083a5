# A sweep's page compared unlike jobs, and identical ones

## Found by

The browser test of the reports, and the independent test of a study.

## Symptom

`central` at 9,600 s was compared with jobs at 3,600 s. Identical jobs gave "+0.005 ± 0.000, higher". A difference of three deviations was
"within the seeds' spread". The study's script took the stop time of a job that missed its target for its time to target.

## Cause

The comparison took each job's final value, whatever had stopped it, and each seed for a replicate.

## Fix

Recalls are compared at one stop time or under one stop rule, and times for one target; otherwise the row says why not. Cutting the longer job at the
shorter one's time would have rested on central training's nominal clock. Jobs with one final digest and value count once, which also covers seeds
that no rule of the scenario can refuse. An unresolved difference names its number of seeds. The script counts the jobs that missed the target.

## Test

`tests/experiment/report/test_claims.py`.
