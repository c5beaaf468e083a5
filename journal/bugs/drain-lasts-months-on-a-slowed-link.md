# The drain takes months on a link that carries about 100 bytes in a pass

## Found by

The independent review of the fixes.

## Symptom

A `link_outage` without an end slowed three relays on the default constellation to 0.001%, or 2.56 bit/s. The job was stopped after 200 s of wall time and 45 simulated hours, when one upload had advanced by 3,042 of its 216,184 bytes.
At that rate it ends after about 130 days, or four hours of wall time. The payload alone needs 7.8 days on one such link. The job shows its progress throughout.

## Cause

Each pass carries a prefetch request of 50 bytes and a new header before any payload. The few bytes that follow count as an advance, which restarts the drain's limit of 48 h.

## Fix

Open, and not attempted. A limit on the drain would lose a contribution that can still arrive, which violates P5. A shorter header for a continued upload would change the messages.

## Test

`test_drain_on_short_passes_takes_at_most_twice_the_uploads_link_time` in `tests/simulation/test_drain_on_slowed_links.py`, an expected failure.
