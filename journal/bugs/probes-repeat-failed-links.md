# Live satellites stayed suspected for hours behind crosslinks that never opened

## Found by

Jobs with a pass every two hours and `contact_failure_fraction = 0.5`.

## Symptom

The open crosslinks connected all satellites, but a handoff was hours late and passes were missed, which violated F1 and P4.

## Cause

A timeout counted against the neighbor, never against the link. A packet was dropped after two failed last hops, and every probe took the same two.
A live satellite behind one failed link could not forward that packet either, even if it was on the only route.

## Fix

If contacts can fail or end early, a packet records its failed links, and is dropped only if no route is left or 16 have failed. Each hop remembers them for 3W.
A link that has just timed out is tried beside the detour, because its neighbor may have restarted. That redundant packet takes no detour of its own, so copies grow linearly.
Other faults affect all links of a satellite, so jobs without those two settings route as before.

The first version would have hung a job with several processes, because a detached body is attached only once. Such jobs now keep their bodies attached.

Cost: a packet for a crashed satellite tries each of its links. 79 seeded trials with contact faults added made 5% more transmissions, and one made 2.7 times as many.
Like the list of avoided satellites, the list of failed links is not charged to the link. Each failed link still costs two link timeouts when it is first met,
so with half of them failed, the first term can begin with a takeover.

## Test

`tests/protocol/test_failed_links.py`, and the last test of `tests/protocol/test_long_coverage_gap.py`
