# The clock

## Problem

Results may not depend on the machine, so time is simulated and conservative. A lab round has 960
slots of 500 ms, of which about 400 hold an event. If every one of the 312 processes met at every
slot, a round would take 300,000 wake-ups, and a relay could train only inside its own slot.

## Design

- The coordinator wakes only the hosts with an event: about 2,500 grants a version.
- A host reports what it will send before it syncs and sends. The next grant names the batches that
  a receiver must wait for, so a sync delays only those who depend on it.
- A relay and its sensors form a cell with its own clock. It holds the global clock only before its
  result, a fault, or a move of one of its sensors.

## Both sides of each trade-off

Lab job, versions 3 to 12, `benchmarks/job_benchmark.py`, 32 vCPUs of an otherwise idle virtual
machine, commit `daa883f`. Three runs in turn; every variant gives the same digests.

| Variant | Seconds a version | Core-seconds a version | Of these, outside training | PSS (GiB) |
|---|---|---|---|---|
| Default | 0.91, 0.86, 0.90 | 11.5, 10.9, 11.3 | 4.2, 3.9, 4.1 | 4.2 to 4.5 |
| Global slots, `runtime.cell_lookahead = false` | 2.85, 2.74, 2.67 | 10.8, 10.4, 10.1 | 4.4, 4.2, 4.2 | 4.3 to 4.6 |
| Sockets, `runtime.shared_memory = false` | 0.93, 0.87, 0.93 | 13.0, 12.4, 12.9 | 5.4, 5.1, 5.4 | 4.3 to 4.4 |
| `--processes 40` | 0.88, 0.92, 0.90 | 8.8, 9.2, 9.1 | 2.5, 2.6, 2.6 | 1.3 |

Lookahead makes a job three times as fast. Shared memory saves 1.5 core-seconds a version, which a
single job does not notice and a sweep does. Packing saves 2 more. All three remain as options.

Two further changes came with shared memory in `2786a9d`, and were measured only together with it:
1.11 to 0.84 s a version, and 11.0 to 8.2 core-seconds, in single runs on a busy machine.

- A relay stores its result as soon as it is computed, not in the slot in which it is due.
- Trained rounds and finished uploads wait for a common poll every 10 s, so that they share slots.
  That took a version from 480 to 410 slots, and from 1,482 to 1,254 wake-ups of satellites.

## Slot length

With `links.slot_ms` of 500 and 50, seeds 1 to 3 and 20 versions, every commit has the same time.
58 of the 60 versions have the same number of contributions. In the other two, one contribution
moved to the next version: 194 and 206 against 195 and 205.

## Where a slot's time goes

A trace of five versions on 12 busy cores attributed each of 2,032 slots to the host that reported
last. Of 7.4 s, 3.5 were that host's wait for a core or for its cell, 1.6 its own work, 1.0 the way
of the report, 0.9 the previous slot's syncs and sends, and 0.35 the coordinator between slots. No
kind of message but the download of a version, which overlaps training, took more than 15%.

## Failures and wrong guesses

A job leaves a third of the cores idle even beside two others, so scheduling looked like the next
gain. It was not. Wall seconds of 12 jobs on 32 idle vCPUs, three runs in turn:

| Scheduling of relays and sensor hosts | Seconds |
|---|---|
| Default | 47.2, 43.5, 44.0 |
| `nice 10` | 44.0, 42.5, 44.6 |
| Slices of 10 ms, and 0.1 ms for satellites | 44.8, 44.3, 44.2 |
| `SCHED_IDLE` | 45.6, 46.5, 45.9 |

Single runs on 8 to 12 busy cores showed nothing above their 10% noise either for a semaphore that
lets only as many relays train as there are cores, or for pinning a relay to its sensor host's core.

The reason is that the idle cores are not spare capacity. With `--processes 2`, 16 jobs ran at once
and used nearly every core, and took 52 to 61 s: 3.3 to 3.8 s a job, against 3.6 to 3.9 s above. A
training step costs 1.7 times as many core-seconds when all 32 vCPUs work as when 12 do, as it would
if two vCPUs shared a core. What remains is to execute fewer instructions.
