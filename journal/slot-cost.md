# The cost of a slot, and grant windows

## Problem

Satellites and coordinators took 18% of the machine in a sweep, and a single lab job is bound by its
slots, which run in series. 245 of a version's 390 slots involve only satellites, so grant windows were
expected to remove many of them: a host would run until another host's next event or its own first send.

## Counts

Every node's slots of versions 2 to 5 of the lab job, recorded in one process. A version has 428 slots,
2,518 wake-ups and 2,216 batches, with 270 MB of envelopes.

| Wake-ups a version | Cause | Sends |
|---|---|---|
| 480 | A satellite only forwards | Yes |
| 461 | A relay's request timer, or its upload grant | Yes |
| 398 | A relay receives a version or an outcome. Both are observed. | No |
| 200 | A relay's result | 183 |
| 200 | A cell's hold | No |
| 134 | A submission, an announcement or a replica's status is only noted | No |
| 120 | A satellite's transfer ends | Yes |
| 59 | An upload is only queued | No |
| 40 | A timer that sends nothing | No |
| 426 | All others | Most |

| MB a version | Message |
|---|---|
| 69 + 40 | Submissions: forwarded, and on their last hop |
| 43 + 43 | Versions to relays, and uploads |
| 24 + 13 | Writes: forwarded, and on their last hop |
| 6 + 4 | Versions to gateways: likewise |

127 slots have one host. **In only 8 does that host also have the next slot to itself**, which is all that
a window can save. The satellites' slots are hops: each ends with a send to another process. The longest
chain of dependent events is 286 a version, so no conservative clock removes more than a third of the slots.
With streamed uploads the counts are 410 slots, 2,537 wake-ups and 9 slots for a window.

## Where a slot's time goes

One lab job on 8 idle vCPUs, with one clip a step so that cores are spare. Each of 393 slots a version is
attributed to the host that reported last; 296 of those are satellites. Two runs of 0.68 s a version.

| Part | ms a version | Median for a satellite, us |
|---|---|---|
| From the slot's start until the host has read its grant | 265, 261 | 175 |
| Waiting for batches, mostly behind a sync | 71, 70 | 17 |
| The nodes' code | 226, 233 | 335 |
| From the report until the coordinator has it | 71, 67 | 97 |
| The coordinator between slots, with the syncs of `versions/` | 36, 42 | 35 |

Half of the first row is relays that wait for one of the 8 cores. In the nodes' code, by sampling, SHA-256
takes 19%, route searches 13%, the commit 10%, and a replica's rereading of its blobs 7%. The merge's
addition takes 1%.

With real training on 32 idle vCPUs, a version took 0.64 to 0.67 s: 0.28 until the grant was read, 0.20 in
the nodes' code, 0.07 for batches, 0.06 for reports and 0.03 between slots. **0.19 s are grants that took
over 1 ms.** With the pool's workers under `SCHED_IDLE`, those fell to 0.11 s, and the wait for results rose
from 0.01 to 0.14 s. So the burst of 200 rounds is bound by CPU, and scheduling only moves the wait.

In a sweep a satellite's wake-up costs about 550 us, against 200 in one warm process, and no line has over
7% of it. Encoding, sending, receiving and decoding frames are a quarter together.


## Each change

Variants ran in turn. The "light sweep" is 16 jobs of 4 versions with `batch_size = 1` on 8 vCPUs. That
machine's speed drifted by a third, so the satellites' CPU time is also given over the relays', which the
changes hardly touch. With windows, detached bodies and polling, lab.toml and faults.toml gave the same
manifests, history, link logs and events as without.

| Change | Measure | Without | With | Kept |
|---|---|---|---|---|
| Grant windows (3deddb5) | Slots a version | 393.6 | 385.9 | No |
| | One job with one clip a step, s a version | 0.79, 0.75, 0.85 | 0.75, 0.88, 0.90 | |
| | Light sweep, wall s | 45.8, 39.1, 39.3 | 43.2, 37.5, 39.0 | |
| | Its satellites over its relays | 0.750, 0.754, 0.747 | 0.755, 0.749, 0.728 | |
| Detached bodies between single-node hosts (69c1647) | Light sweep, satellites over relays | 0.756, 0.737, 0.760 | 0.705, 0.718, 0.729 | **Yes** |
| | Its wall s | 37.7, 34.0, 53.6 | 37.9, 48.1, 52.3 | |
| | 16 of the sweep's own jobs, satellites over relays | 0.780, 0.769, 0.771 | 0.748, 0.743, 0.733 | |
| | Their wall s | 66.4, 76.4, 65.8 | 76.2, 68.3, 72.9 | |
| | One job on 32 vCPUs, s a version | 0.823, 0.666, 0.666 | 0.662, 0.638, 0.640 | |
| The coordinator polls for 5 ms before it blocks (b69db3b) | One job on 32 vCPUs, s a version | 0.662, 0.638, 0.640 | 0.694, 0.705, 0.615 | No |
| Polling, and satellites poll for 1 ms too | The same | 0.694, 0.705, 0.615 | 0.770, 0.810, 0.758 | No |
| Polling, and workers under `SCHED_IDLE` | The same | 0.694, 0.705, 0.615 | 0.665, 0.660, 0.654 | No |
| Polling, and no trimming of the satellites' heaps | The same | 0.694, 0.705, 0.615 | 0.674, 0.660, 0.622 | No |
| No trimming alone | Light sweep, satellites over relays | 0.738, 0.716 | 0.707, 0.706 | No: it costs memory |
| Bulk messages measured without a copy, and no scan of an empty fault schedule (66b05e1) | The same | 0.705, 0.718, 0.729 | 0.689, 0.710, 0.727 | No |
| The router's open links in arrays (886da90) | us a lab query, 1, 60 and 900 s after the last; one run | 87, 301, 943 | 138, 237, 327 | No |
| | The same with 1,584 satellites | 1,994, 2,756, 12,269 | 1,858, 3,076, 12,766 | |

Detached bodies were limited to hosts with several nodes, because a `crash` fault kills a host with one
node, and the bodies that it holds. A job without such a fault needs no limit. That removes 75 of a
version's 270 MB from the sockets. Writes go to several destinations, and still travel hop by hop.
The satellites save 4% of their CPU time in every pair. That is under 1% of the machine, and no wall time shows it.

Polling cuts a report's latency from 95 to 30 us, or 18 to 36 ms a version. But grants then take as much
longer, probably because the coordinator's core is missing during the burst of training. Two remedies
were tried as patches, with streamed uploads, on versions 3 to 18 (330 slots each) and 32 vCPUs:

| Variant, in the order of each run | s a version |
|---|---|
| Neither | 0.713, 0.610, 0.563 |
| Polling only while `/proc/loadavg` counts at most 16 runnable tasks | 0.608, 0.556, 0.562 |
| 24 workers instead of 32 | 0.600, 0.548, 0.565 |
| Both | 0.563, 0.545, 0.557 |

The host became quieter from run to run, and in the last all four are equal, so neither was kept. A trial in
random order could still show a gain on a busy host. For 0.3 s a version, the protocol needs fewer hops in
series, and the start of a round less CPU.

## Not built

- **Passing the next grant from host to host.** It applies to the 112 slots with one host and no
  observation. With a polling coordinator it would save 40 us in each, or 5 ms a version.
- **Reading batches only when a grant names them.** In a sweep that fills its cores, a satellite is
  scheduled about 1.25 times for each grant, so most batches already share their grant's wake-up.
- **Dropping wake-ups that do nothing.** A host reports its next timer after each slot, so a moved timer
  wakes nobody. The queued uploads and idle timers are 4% of the wake-ups; most others change protocol state.
  A cell's hold is another 8%, and remains with futures. To drop it, a relay would have to move its wake time
  between slots, in a frame that races with the grant.

## Wrong guesses

- "Only satellites" was read as "only one satellite". Counting would have rejected windows before they were built.
- With one clip a step, polling took a version from 0.68 and 0.68 s to 0.61 and 0.58. That job leaves cores
  idle, and a real one does not while it trains.
- Trimming was suspected of the satellites' page faults, a fifth of their time in a sweep. It costs 1% to 4%.
