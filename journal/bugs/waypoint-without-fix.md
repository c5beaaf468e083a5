# Waypoints without a GPS fix moved a relay to 0, 0

## Symptom

A balloon's log had 0, 0 in every tenth row. The relay travelled 4,400 km and back each time, and had other passes.

## Cause

Only the range of each coordinate was checked.

## Fix

`fleet/gps_fixes.py` interpolates over a track's rows at 0, 0 if one of them is a supersonic jump, and keeps their `landed`. It refuses a distant 0, 0 that could be reached, a track
with no other position, and a relay at 0, 0 far from its region. Any other jump away and back is refused too, which covers other placeholders and a lost sign.
Refusing every jump was rejected, because two waypoints a second apart are how a user relocates a relay. A jump at a track's end is refused if it takes about as long as the adjacent leg, which a logger's does and a relocation's does not. A track of two or three waypoints has no usual interval, so there a relocation may take at most a second.

## Test

`tests/fleet/test_gps_fixes.py`
