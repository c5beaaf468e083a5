# Steps that a former end had abandoned violated P5

## Found by

The independent review of the fixes.

## Symptom

A job of format 1 ended while sensors were in a step. After its extension, the verdict said that each of those steps "was
abandoned as 'job_ended', but the record shows no such cause". Release 8374605 does the same.

## Cause

Such an extension makes a cold start, which keeps the former end's rows. The checker accepted the reason only after the last stop.

## Fix

It is also accepted between the last transmission before a resume's cold start and that cold start.

## Test

tests/verify/test_former_job_end.py
