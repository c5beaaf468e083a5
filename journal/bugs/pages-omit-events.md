# Pages omitted cold starts and unfired faults

## Found by

The browser test of the reports.

## Symptom

A crash after the job's end gave "all kept" without a mention. A cold start showed as an ordinary successor, with "Takeovers 0".

## Cause

Only `summary.json` and the command's warnings had them.

## Fix

The job's two pages and the sweep's begin with a notice, and the tables of faults and aggregators name the cold start.

## Test

`tests/experiment/report/test_claims.py`.
