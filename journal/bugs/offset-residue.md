# The residue of an offset gave detections

## Found by

The independent review of the fixes.

## Symptom

A muted recording had clips, and so detections, if its offset drifted, or if it was MP3, Ogg, Opus or AAC.

## Cause

Only exact zeros counted as silence, and a clip is scaled to its own peak. In the frequency range, Vorbis left noise 67 dB or more below the offset, and a drift in 16 bits left its rounding error, at -101 dB of full scale.

## Fix

A clip is silent unless a frame exceeds the square of half a sample step, plus a fraction of the offset (`data/silence.py`). Clicks below the offset at the ends of a lossy file are ignored. `import-audio` uses the same rule.

One absolute threshold would lose quiet floating-point recordings. A first attempt made every limit relative to the offset, but Opus removes the offset and keeps its click.

## Test

`tests/data/test_offset_silence.py`.
