# The file of spilled packet bodies could grow without a bound

## Found by

Reading the code, for a lead that the file grows with a very long `runtime.checkpoint_interval_s`.

## Symptom

None in a measured job. Each span of versions has a checkpoint, whatever the interval, but that [proved too rare](spilled-bodies-filled-tmpdir.md).

## Cause

A checkpoint closed the file only if none of its bodies was still in transit.

## Fix

A checkpoint reads those bodies back into memory, and always closes the file.

## Cost

They stay in memory until the next body arrives.

## Test

`tests/simulation/test_detached_bodies.py::test_only_the_bodies_of_packets_in_transit_are_retained`
