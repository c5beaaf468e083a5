# ION's `ALLOCATOR.NODE` was refused

## Found by

The independent test of users' files.

## Symptom

Plans that write node 1 as `0.1` were refused.

## Cause

Only integers were parsed.

## Fix

The form stands for ALLOCATOR x 2^32 + NODE.

## Test

`test_ion_nodes_can_have_an_allocator` in `tests/contacts/test_plan_passes.py`.
