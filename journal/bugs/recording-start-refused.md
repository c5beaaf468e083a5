# An index with the dates of its recordings was refused

## Found by

An independent test of the readers against the former release.

## Symptom

`recording_start` with `2026-05-01 06:00:00` was taken for `start_s`. `file_start` with `5.0 s` or `0 days 00:00:05` labelled whole files, with only a warning.

## Cause

Only four subjects of a start were left to the check of the cells, and that check read bare numbers only.

## Fix

Recordings, sessions and surveys are left to it too, and it reads seconds, milliseconds and minutes with their unit, and pandas' durations. Accepting every column of dates was rejected, because `call_start` can be the time of a call within a long file.
The first fix exempted every name with one of those words. An independent test showed that `recording_start_offset` then got neither check and labelled whole files. Only `SUBJECT_start`, `_begin`, `_end` and `_stop`, with or without `_time`, are exempt now.
A further independent test found that notations such as `0m2s` still passed for dates. The start of a recording, session or survey is now refused if a cell has a number and no date. Applying that to `file_start` too was undone, because it refused times of day such as `6:00 AM`.

## Cost

A further subject, such as `visit_start`, still needs a rename.

## Test

`test_start_of_a_recording_is_refused_only_if_it_may_be_an_offset` in `tests/data/test_label_layouts.py`.
