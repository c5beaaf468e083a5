# A link fault treated a sensor's sleep as transmission time

## Found by

A reading of the code, confirmed by a test.

## Symptom

An outage of 16 s that contained a sleep of 12 s delayed a message by 28 s. A message that an outage had delayed crossed during a later sleep.

## Cause

`SensorTransfer.change_rate` scaled all time until the message's end, including its sleeps, and added none for the new end.

## Fix

It scales the remaining awake time, and then adds the sleeps. The same reading suspected the `received_byte_count` of `training_finished`, which no sleep scales.
That column counts a reply from the start of its computation, so it includes activations that a failed sensor never sent. No measure of format 4 uses it.

## Test

tests/simulation/test_closed_sensor_links.py
