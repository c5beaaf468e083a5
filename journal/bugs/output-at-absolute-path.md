# `numpy.savez` to an absolute path failed the job

## Found by

A review of the recorded limits.

## Symptom

So did a listing of a study with over 1,000 logs.

## Cause

`zipfile` opens its output with `w+`, which counted as a read. The logs shared one placeholder, so no listing could be right.

## Fix

That open counts as a write, and `zipfile` retries with `w` when Landlock refuses it. If the code has a call that lists, up to 20,000 entries get a placeholder each.

Pillow does not retry. A wrapper of `open` that retries fixed it, and was removed: the user's code is promised the built-in `open`.
Only `PIL.Image` now gets another `open`, which for `w+b` collects the image in memory and writes it at the close. A plain `wb` would break multi-page TIFF, whose writer reads its output.
Each task with a factory imports `PIL.Image` for that, which took 40 ms on a busy core.

## Test

`tests/user_code/test_common_idioms.py`.
