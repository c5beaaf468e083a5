# An earlier release's checkpoint violated P3

## Found by

The independent test of the operator's tools, as a lead.

## Symptom

`verify RUN/superseded/1` found every version on 0 disks.

## Cause

The disks of an unpacked copy are inside its checkpoint, in an encoding that only its own build reads.

## Fix

The launcher marks that directory, and `verify` lists the copies as not checked if it has the mark, no `nodes/` and no summary. A run that has merely lost `nodes/` still violates P3.

## Test

`test_superseded_copy_has_no_violation` in `tests/experiment/test_former_copies.py`.
