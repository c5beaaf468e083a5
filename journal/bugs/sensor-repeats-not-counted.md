# The sensors' bytes and energy omitted repeated frames

## Found by

The independent test of a study.

## Symptom

At 30% loss, the sensor tier's bytes and energy did not rise, while the relay tier's did. Duplicates did raise them, beyond a battery's capacity.

## Cause

The link drew its repeats only as time. The relay counted each message's size when it arrived, once for each copy.

## Fix

A message and its repeats are counted once, when the link carries them. Batteries pay for the repeats too, or the reported energy would exceed their capacity.
A sensor joins only a round that it can pay for, so the lost frames are now drawn from the message's tag, which lets the battery count them in advance.
It logs them as `frames_repeated`, because its charge must follow from its history. Lossy jobs therefore lose other frames than before.

## Test

`test_repeated_frames_are_counted`, `test_duplicates_are_not_counted` and `test_batteries_pay_for_repeated_frames` in tests/simulation/test_sensor_links.py
