# Audio that was upsampled from 6 kHz or less caused no warning

**Found by** an independent review of the fix for MP3 files. No release had that fix.

**Symptom.** One species' WAV files ended at 2 or 3 kHz and the other's at 16 kHz. `import-audio` did not warn that a model can learn the recorder.

**Cause.** A lossy encoder empties the bands above a low call, so every cutoff below 3 kHz was ignored, in any format.

**Fix.** That limit no longer applies to a file with a lossless suffix. Such a cutoff in a lossy file is still ignored.

**Test.** `test_mixed_bandwidths_cause_a_warning` in `tests/data/test_upsampled_audio.py`.
