# A quorum that could send but not receive counted as connected

## Found by

An independent test of one-way crosslinks.

## Symptom

Faults cut a one-way ring, so that no quorum was left. The verdict reported P4 instead of an exemption.

## Cause

Both checkers took everything that the lowest satellite reaches for one side.

## Fix

A side is a set whose members reach each other in both directions.

## Test

`test_quorum_needs_routes_in_both_directions`, in which the stall without the cut is still reported.
