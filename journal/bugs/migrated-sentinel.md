# A migration lost the first value of a huge buffer element

## Found by

A review of the migration, which listed it as a known issue.

## Symptom

A job of format 3 had a running minimum that starts at 1e10, and was killed while the first contributions were in flight. After the resume,
version 1 still had 1e10, where every training had set 0.375. The verdict passed.

## Cause

Formats 1 to 3 have no flags for sentinels, and a payload holds the float32 difference 0.375 - 1e10. The conversion took the flags from the base version, so it
dropped that difference. Adding the sentinel back would give 0: the digits are not in the payload. The same holds for a large initial value that is no sentinel, such as 1e9.

An infinite or NaN element was not affected. Its difference is not finite, so those releases gave the payload the defect `non_finite`, which the conversion keeps.

## Fix

The value cannot be known, so no such contribution is converted (`is_first_change`).

- One without an outcome is deleted from its relay's disk. The relay logs it as lost, and trains again.
- One in the open round is acknowledged, so P2 requires its merge. The job is refused before any file changes. Counting its element as unset was rejected:
  a running minimum would silently omit that round's clips.

## Test

The last three tests of `tests/experiment/test_migration.py`. Two continue runs that release 8374605 wrote.
