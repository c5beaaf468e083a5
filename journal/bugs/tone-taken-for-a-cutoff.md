# A sustained tone was taken for a filter's cutoff

## Found by

An independent test of the changes to the readers, which ran an existing test.

## Symptom

For an MP3 file with a tone at 800 Hz and no noise, `import-audio` advised `--max-frequency-hz 1222`, which would have removed the other species.

## Cause

The tone's leakage filled the eight bands below the fall, so it passed for the background.

## Fix

The median of all lower bands must lie 30 dB above the upper ones too.

## Test

`tests/data/test_audio.py`.
