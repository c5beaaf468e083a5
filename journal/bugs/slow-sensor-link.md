# A slow or lossy sensor link completed no step

## Found by

The independent test of a study.

## Symptom

At 70% of their rate, sensors completed no step. At 20% loss, a fifth of the clips were trained. Either could stop all commits.

## Cause

The default timeout of a step was 1.25 times its duration at the planned rate without loss, even while a message's frames were still arriving.

## Fix

At that timeout, the relay extends the step while the link layer shows a transfer to or from an awaited sensor, by at most one timeout at a time, so a
dead sensor costs no more than before. The sensors are told the round's new end. A transfer continues at the full rate when a slowdown ends.
A cell still runs at most `max_training_us` ahead of the clock. An explicit `round.step_timeout_s` is not extended.

A nearly dead link must not hold up a relay that has better ones; docs/reference/data.md has the rule. The first attempt waited W for a first reply, and twice as long
after each failure. That broke P4 twice: a relay drew the same dead link again, and one whose links were all slow discarded its first attempts.

## Test

tests/simulation/test_sensor_links.py
