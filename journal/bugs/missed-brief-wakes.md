# A relay missed every wake in which a step would have fitted

## Symptom

Sensors were awake for 2 s in 20 s, and only a few could complete a step in that time, if invited in their first slot.
A relay was in no version for 840 s, and the verdict reported F2 without a fault. Of 300 random fleets of this kind, 35 failed.

## Cause

A relay invited whoever was awake, and has one round at a time. A round that could not succeed lasted past the first slot of
the usable wake. Duty cycles are periodic, so the same rounds hid the same wake in every period.

## Fix

The relay knows its sensors' wakes and planned rates, so it tests whether a drawn sensor's first step fits in its wake. If none does,
it draws among those that fit, or waits for one whose wake the attempt could overlap. A draw with one fitting sensor is unchanged.

The plan can be wrong: a sensor may have left without notice, be paused, or have a slowed link. So each fitting sensor gets one turn
before any gets a second, until a round completes a step. That needs no knowledge of the cause.

Never inviting a sensor that does not fit was rejected, because a step can complete across a short sleep, and some fleets have no other steps.

Of the 300 fleets, 2 still end at `stop.max_commit_gap_s`, as before, with no violation. All of them together commit 12% more versions.

## Test

`tests/verify/test_short_wakes.py`
