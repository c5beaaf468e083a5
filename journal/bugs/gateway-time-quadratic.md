# A gateway's time was quadratic in its relays

## Found by

An independent test of the product's limits.

## Symptom

With 20,000 relays in one region, two versions had not finished after 1,094 CPU seconds.

## Cause

For each transfer, the gateway read every booking of its pass three times, counted all waiting uploads, and repeated the search for an urgent transfer over all waiting relays.
A reservation and the drain also read the contacts of all relays to find those of one.

## Fix

A budget keeps its running bookings in order. The waiting uploads are sorted once in a slot. A search without a candidate is not repeated in its slot, unless its best booking is replaced or a relay can become a candidate.
One relay's contacts are found by binary search. All logs of 45 seeded trials are unchanged, 42 of which draw full budgets.

## Cost

None. See [the measurements](../command-growth.md).

## Test

`tests/protocol/test_urgent_search_cost.py::test_gateway_reads_its_queues_a_bounded_number_of_times_in_a_slot`, `tests/contacts/test_plan.py::test_contacts_of_one_relay_are_found_without_reading_the_others`
