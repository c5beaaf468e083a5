# Six-digit species ids were taken for dates, and some dates were refused

## Found by

A review of the directory layouts.

## Symptom

`110124/song/` beside `120301/song/` gave the classes `song` and `call`. `260501/owl/rec_a/` beside `260502/owl/rec_b/` was refused.

## Cause

The only evidence for dates was a common name of the deepest directories.

## Fix

A common name at any level counts. The layout is refused, with its cause, if all subdirectories name types of sound, or if the median gap between the dates exceeds 93 days in every order of day, month and year.

Refusing all six-digit directories would refuse a documented layout. So `110124/north/` beside `110125/north/` is still read as two dates: its names do not differ from those of `260501/owl/` beside `260502/owl/`.

## Cost

Most surveys of one day a year need dates such as `2026-05-01`, or an index.

## Test

`tests/data/test_label_layouts.py`.
