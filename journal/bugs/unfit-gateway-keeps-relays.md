# Relays stayed with a gateway that could not serve them

## Found by

The independent test of the core.

## Symptom

One more satellite, always in view, broke P4 or starved relays (F2) if its link was narrow, if it had no downlink, or if it was partitioned from the others. A downlink that opened between two requests was never used.

## Cause

A relay ranked gateways by their uplinks' ends, link timeouts and a hash. It read neither the planned rates nor the downlinks, and a partitioned gateway still acknowledges every frame.

## Fix

A relay ranks a gateway last if its planned transfer takes over a tick more than twice the fastest one's, and sends it only what fits until a faster one is in view. It asks again when a closed downlink opens. A gateway whose queries have been unanswered for two failure timeouts reports itself as slow for W. Counting a request's timeout against its gateway was considered and rejected: under contention that timeout is normal, and a move would cost the relay its place under `fifo`. The cost is one lookup in the plan for each gateway in view.

## Test

tests/protocol/test_gateway_selection.py.
