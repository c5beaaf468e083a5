# Six-digit ids below a year or a date were taken for times

## Found by

An independent test of the fixes for upgrades.

## Symptom

`2026/110124/rec_a/` beside `2026/120301/rec_b/` gave the classes `rec_a` and `rec_b`, and so did `110124/wav/rec_a/`. `2026-05-01/476538/song/` gave `song`.

## Cause

Any six digits below any date were an unchecked time, and `wav/` counted as a common species.

## Fix

Six digits that are neither a time nor a date are ids. Below a year or a month, all checks apply. Below a day, a leading zero shows a time, and otherwise types of sound are refused, as are names that read as dates and share no species. Containers, splits and groups are no common species.

## Cost

`2026-05-01/110124/owl/` beside only `2026-05-01/120301/wren/` needs an index. Shorter ids below a date, and ids that are valid times, can still be taken for times.

## Test

`tests/data/test_label_layouts.py`.
