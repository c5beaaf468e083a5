# The search for an urgent download took cubic time

## Symptom

A test of the product's limits found it. With 2,500 relays in one region, and a training of about one pass, simulated time stood still for
390 CPU seconds. A relay cost 7.6 times as much CPU time in a region of 1,200 as in one of 300.

## Cause

If no download is on time, the gateway searches for an urgent one again after each download that it starts. Each search planned every waiting
relay's transfer twice, and each plan sorted the running bookings.

## Fix

`Budget.plan_ideal_transfer` gives the earliest possible end of a transfer, without reading the bookings. A relay is planned only if that
end is on time, or precedes the best booking. The same relay is chosen as before.

A relay now costs 1.3 times as much in a region of 1,200 as in one of 300, and 1.7 times as much in one of 2,500 (one run each).
Each search still visited every waiting relay, which [a later fix](gateway-time-quadratic.md) ended.

## Test

`tests/protocol/test_urgent_search_cost.py`
