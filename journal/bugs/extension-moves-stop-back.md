# An extension moved an earlier release's stop back

## Found by

The independent review of the fixes.

## Symptom

A job of release 8374605 had a recall of 0.7999999999999999 at version 8 against a target of 0.8, and ran to its limit of 10. Extended to 20, it trained nothing, made version 8
the final one and called versions 9 and 10 its drain. It reported the target at 3,841 s, with the bytes and energy until 5,065 s.

## Cause

The stop rule's [new tolerance](target-missed-by-rounding.md) also judged the stored versions.

## Fix

A job with a `former_format_version` compares exactly, as its release did. So all jobs of such a sweep have one rule.

## Test

`tests/experiment/test_former_target.py`.
