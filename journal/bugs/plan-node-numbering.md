# Settings for a plan's node numbers were ignored or misread

## Found by

The second independent test of the clients (`relay_nodes_ignored_with_names`), and a lead of the second independent tests.

## Symptom

With named nodes, `relay_nodes` and `satellite_count` had no effect. With numbers, too large a `satellite_count` turned relays into satellites.

## Cause

Neither key was compared with the file.

## Fix

With names, `relay_nodes` is refused, and so is a `satellite_count` from a later layer than `path`. Refusing every other count was tried first, and broke scenarios that replace a Walker constellation by a plan. With numbers, the count is refused if the last relays have no contact, and as many satellites have only links of a relay's rate to other satellites.

## Test

The two tests of numbering in `tests/contacts/test_plan_passes.py`.
