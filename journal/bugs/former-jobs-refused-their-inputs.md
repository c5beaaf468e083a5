# Jobs of formats 1 and 2 were refused for the inputs they started with

## Found by

The independent test of upgrades, with the earlier releases.

## Symptom

An extension or `evaluate` exited with 2 for `val_images`, repeated class names, test clips on another scale, or a column such as `sensors`. A corrected file was refused as changed.

## Cause

Only the refusals that are newer than format 3 looked at `former_format_version`.

## Fix

The readers of the data set, relays, trajectories, sensors and contact plans skip these checks for a job that began before each was added. `evaluate` does so only for the run's own data set, and matches equal lists of class names by index, or repeated names would merge two classes. A model with state outside its `state_dict` stays refused, because its result would depend on the placement. The other refusals of those releases stay too, and the manual now says so.

## Test

tests/experiment/test_former_inputs.py
