# A sensor's message crossed a closed link

## Found by

The second independent test of the core.

## Symptom

Activations that need 105 s arrived after 29 s of open link, at the same time as without the outage.

## Cause

A cell fixed the arrival from the rate at the send, and examined the link again only at the arrival. Pauses, sleep and a slowdown within a transfer were ignored too.

## Fix

Each change of a link's rate moves the arrival of the round's message on it, and a transfer counts only the time in which its sensor is awake. The relay
[extends the step](slow-sensor-link.md) for that. A message whose link is closed when it is due is still lost. A refusal, or a message of a round before the last,
keeps the arrival of its send: no step uses it.

## Test

tests/simulation/test_closed_sensor_links.py
