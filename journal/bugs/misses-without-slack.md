# Deadlines that a job misses with little or no fault

These are open. [full-budget-misses-deadlines.md](full-budget-misses-deadlines.md) has the ones that were fixed.

## Found by

The random geometries, the seeded trials, and a directed job on a ring.

## Symptom

| Job | Miss |
|---|---|
| Geometry 1000100303 | Rule 2, by 0.1 s |
| Seed 1007100221 | Rule 2, by 10.5 s |
| Geometry 10790 | None, because P4 exempts a partition. No version commits for 6 h, so the job fails. |
| A ring of five, with two satellites at 0.3 kbit/s that are not neighbours | Rules 2 and 3, and F1 |

## Cause

- **1000100303.** Six relays rise within 5 s on a budget of 2 kbit/s, which equals one link. The first upload is granted at once and still ends 2.4 s after the ideal one. The probable cause, not
  confirmed by a change, is that the other relays' requests preempt it.
- **1007100221.** On links of 0.34 kbit/s, the fetch ends 2.8 s after the ideal one, probably behind the last contribution's outcome. The gateway and its successor crash 0.4 s after the ideal upload's end.
- **10790.** The crosslinks form six groups of four, which join briefly in pairs. Only the successor moves towards the next pass, and the quorum stays behind.
  The first pass's group is not joined to the second's until after that pass. Reaching a later one takes changes of replicas through several groups, each during a join of two to five minutes.
- **The ring.** Every quorum crosses a slow link, which carries 187 KB in 5,000 s. A commit needs about 24 KB of it, so a protocol could meet the deadline.
  This one queues 13.8 MB of repeated writes on one such link in that time, and 272 KB of replies on another: neither backs off with the link's real rate.

## Fix

None. The ring needs congestion control for writes and their replies. Geometry 10790 needs a change of replicas that is planned over the contact graph, which was not attempted.
For the ring, a slowed crosslink was made to drop a packet whose source, route and content equal those of a queued one. The results were mixed, and the change was not kept.
Requests that yield to an upload would help 1000100303, but would hide a relay that has waited longer, or whose upload would end sooner.

Geometries 20378, 20311 and 1000100402 also fail at `stop.max_commit_gap_s`, and no protocol could prevent that: their relays have no pass in that time, or none that carries an upload.

## Test

The expected failures `test_geometry_with_a_known_miss_commits_in_time` in `tests/faults/test_geometries.py`, `test_upload_on_a_slow_link_precedes_its_gateways_crash` in `tests/seeded/test_deadlines.py`,
and `test_ring_of_five_commits_across_two_slow_satellites` in `tests/simulation/test_slow_link_limits.py`
