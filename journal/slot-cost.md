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
| 200 | A cell's hold, before rounds became futures | No |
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

In a sweep a satellite's wake-up costs about 550 us, against 200 in one warm process, and no line has over
7% of it. Encoding, sending, receiving and decoding frames are a quarter together.


## Not built

- **Passing the next grant from host to host.** It applies to the 112 slots with one host and no
  observation. With a polling coordinator it would save 40 us in each, or 5 ms a version.
- **Reading batches only when a grant names them.** In a sweep that fills its cores, a satellite is
  scheduled about 1.25 times for each grant, so most batches already share their grant's wake-up.
- **Dropping wake-ups that do nothing.** A host reports its next timer after each slot, so a moved timer
  wakes nobody. The queued uploads and idle timers are 4% of the wake-ups; the others change protocol state.

## Wrong guesses

- "Only satellites" was read as "only one satellite". Counting would have rejected windows before they were built.
- [An earlier trial](standing-hosts.md) of a polling coordinator was inconclusive, because it compared only
  whole runs on a busy host. The latency of a report separates the variants in every run.
