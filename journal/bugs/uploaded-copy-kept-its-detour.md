# An uploaded copy kept its detour after a station's return

## Found by

An independent test of a ground core with the default fleet, through `orbitsplit run`.

## Symptom

After one restart of a station, 40 relays missed rule 5 of P4 by about 520 s. They had uploaded to carriers bound for another station, and left the returned one's earlier route unused.

## Cause

A relay with a stored copy asked for no status until its outcome could be due, so it did not learn of the return. And only a suspect carrier allowed a further copy.

## Fix

While a station is silent, a relay with an upload asks for a status every W/2. After a change of the routes it uploads a further copy, if that arrives W/2 earlier. The second rule alone left 36 misses.

## Cost

Those queries and copies, only in jobs in which a station falls silent. Buffers that are too small for further copies still get none.

## Test

`test_relay_uploads_a_further_copy_when_a_station_returns` and `test_relay_asks_for_later_statuses_while_a_station_is_silent` in `tests/protocol/test_carriers.py`
