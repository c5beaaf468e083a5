# A slow relay's work was always stale

## Found by

The independent test of the core (`buffer_starves_weak_relays`), and the second one (`timer_starves_slow_region`). The seeded trials found the overtaken queue.

## Symptom

Without a fault, relays with weak links or slow sensors were in no version. `examples/fedbuff.toml` with 200 relays left about 15 out of all versions.

## Cause

Staleness counts versions, and nothing limited their rate. A relay whose cycle took more than `max_staleness_versions` + 1 rounds was always refused. Its
download could also be replaced, or its training abandoned, so that the aggregator never heard of it. Under `buffer`, uploads that arrived during a commit's
write also overtook the queue.

## Fix

After two stale attempts a relay asks for a reservation, and the last round in which its work is fresh waits for it, as long as P4 allows.
An upload queues behind those that wait.

Rejected: accepting stale work, which breaks the user's limit; pacing all versions by the slowest relay, which makes the fast ones stale in the queue; and
reserving at the aggregator's refusal, which misses the replaced downloads and the abandoned trainings.

The first version estimated an abandoned training by the fleet's median, so only the last round waited, and a training of 4W stayed out. `plan` made the same assumption.

Cost: rounds are longer while a reservation is due, under `timer` too. A relay that dies with a reservation delays rounds until it expires. Two attempts in three of
an always-slow relay are still wasted: with sensor links of 3 kbit/s it is in 2 of 25 versions. One whose cycle exceeds `max_staleness_versions` + 1 of the longest rounds that
P4 allows stays out, and `plan` names it. With 200 relays, the FedBuff example's longest wait is 74 of 300 versions.

## Test

`tests/protocol/test_starvation.py`.
