# The changelog omitted two changes of results

## Found by

An independent test of upgrades and restores.

## Symptom

A BatchNorm on the sensors had other digests than in ce4b07bf, by at most 1.5e-7. So had two of four seeds with lossy links, one with a recall of 0.80 instead of 0.75.

## Cause

ce4b07bf took BatchNorm's step count from the mean change of its counter, which float32 rounds. Each sensor's exact count has replaced it. With losses, the archive's holders now serve a version that they reported as missing, which changes the later messages.

## Fix

The changelog says so. Restoring the first digests needs that rounded count for equal sensors only, a special case that would make the formula less exact.

## Cost

A fork of such a stored run is refused.

## Test

None: it is a correction of the text.
