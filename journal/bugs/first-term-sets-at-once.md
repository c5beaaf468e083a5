# The first aggregator could set before it had handed off

## Found by

The independent review of the code, which saw that `verify` excused a term that started too late.

## Symptom

Without a fault, a job's first aggregator set after 3 s, and the next term began at 4.5 s. A cold start chooses in the same way.

## Cause

The satellite was ranked by a pass that was still to come, but its term ended with the pass that it was in.

## Fix

A satellite whose current pass ends within the handoff's lead is the last choice.

## Test

`tests/protocol/test_first_term.py`
