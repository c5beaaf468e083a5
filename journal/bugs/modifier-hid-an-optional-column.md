# `audio_start_s` and `tether_altitude_m` were ignored

## Found by

An independent review of the [fix for ordinary columns](ordinary-columns-refused.md).

## Symptom

An index with `audio_start_s` and `audio_end_s` was imported with only a warning, and each whole recording got its segment's label. `tether_altitude_m` left a balloon on the ground, and `visibility_mask_deg` left the default elevation.

## Cause

That fix added words such as `audio`, `tether` and `band` to those that show another subject. Any such word excluded a match, also if it only modified the absent column's own word.

## Fix

Those words are modifiers now. They exclude a match unless the name has a word of the column that no modifier follows, or a unit of energy or of data rate. So `antenna_band` is unused, and `s_band_antennas` is refused.

## Test

`test_column_that_could_be_an_absent_one_is_refused` in `tests/test_unknown_columns.py`
