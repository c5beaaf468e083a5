# An upload stalled on a narrow link while a faster one was in view

## Found by

The independent review of the choice of gateways by their planned rates.

## Symptom

While a fast gateway was down or partitioned for 1,400 s, two relays on uplinks of 0.1 or 0.2 kbit/s had 0 to 8 acknowledgements instead of 13 to 32, and P4 was violated. A relay whose narrow gateway had reported missing bytes sent nothing until its work was stale.

## Cause

`limit_uplink` ends a part after a tick, so that the relay chooses the faster gateway. In both cases it chose the narrow one again, and a tick carried little more than a header, or less.

## Fix

A part that reaches the end of its contact ends the preference for the reporting gateway. A faster gateway that is slow, or has more timeouts, limits no part. The cost: if that gateway recovers meanwhile, the running part still ends on the narrow link.

## Test

The last two tests of `tests/protocol/test_gateway_selection.py`.
