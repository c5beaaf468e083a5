# A link in short adjacent rows carried no message longer than one row

## Found by

Independent tests of the core (`short_crosslink_rows_drop_messages`).

## Symptom

With permanent crosslinks in rows of 1 s whose light times differ, no version committed. With rows of 5 s at 200 kbit/s, none reached the archive. Rows of 5 s whose rates differ also left the archive empty, and missed P4.

## Cause

Only rows of equal rate and light time were joined. The router needed a message to fit one row, and the link model dropped its queue at the end of each.

## Fix

Rows of one rate whose light times share a 50 ms bin become one contact, on ground links too. The cost is up to 50 ms more light time. Between other adjacent rows, the router and a crosslink's queue continue at each row's rate. Ground links needed [a fix of their own](ground-rate-steps.md).

Joining rows of different rates was rejected: their lowest rate discards capacity, and their mean exceeds the rate of some rows.

## Test

`tests/contacts/test_sampled_rows.py`. The brute-force search of `tests/contacts/test_routing.py` had the same one-row rule, and now continues through adjacent rows, with the same seeds. A separate search in exact arithmetic agrees with the router on those seeds. Of seven mutations of the router, the old and the new test detect the same six; neither detects `sent_us >= link.end_us`. The new one also detects five mutations of the continuation.
