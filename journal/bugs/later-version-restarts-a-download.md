# A later version restarted a download that spans passes

## Found by

The fault-free geometry 190436, and [tight seeded trials](../overdue-rounds.md) without a fault.

## Symptom

On a link that needs most of a pass for a version, no relay had it by rule 4's deadline. It came a whole pass later.

## Cause

A gateway that rises later gets only the latest version, so the relay's bytes of the earlier one were useless. Rule 3 can force that later commit, so no choice of the close avoids it. The miss of 190436 had been attributed to the replies on its downlink.

## Fix

A gateway whose download outlasts the pass sends that version to the gateways of the relay's next pass, a round trip before it, if that pass is too short for a whole version. Fetching it from the archive on demand was not built: it costs the pass a round trip, and the gateway does not know the holders.

## Cost

One copy of the version on the crosslinks for each such pass. If the first gateway fails meanwhile, the download starts again as before.

## Test

Geometry 190436 in `tests/faults/test_geometries.py`, and the seeds 5070000154 and 5070000834 in `tests/seeded/test_deadlines.py`.
