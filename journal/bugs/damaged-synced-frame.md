# Damage to the last synced frame ended a log silently

## Found by

The independent test of the operator's tools.

## Symptom

A flipped bit dropped that frame and all later rows. So did a log that was cut before its watermark, and the last frame of an ended job.

## Cause

The synced prefix was read like a log that may have a torn tail.

## Fix

There, only the start of a frame is tolerated, as earlier releases' watermarks could divide one. New watermarks end at a frame, so a shorter log is an error.
The cost, not measured, is one more read and CRC-32 of each log's new bytes at each sync. This left garbage over a last frame's header
(damaged-frame-header.md), and made a copy of a live run unusable (live-copy-not-resumable.md).

## Test

`tests/records/test_synced_damage.py`.
