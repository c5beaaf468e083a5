# What a host's wake-up costs

## Problem

Nodes and coordinators cost 10 ms a contribution in 312 processes, and 3.6 ms in one. [Earlier entries](slot-cost.md) blamed cold caches. If
that were the cause, a prefetch at each wake-up would remove much of it. The target was a sweep 1.25 times as fast.

## Method

Two whole runs on a busy machine differ by 5%, even at the same time on the same cores. So each variant ran in some hosts of one sweep, chosen by
index, and every host timed its own wake-ups with the thread's CPU clock. These are three lab jobs on 6 vCPUs (AMD EPYC), one run for each table.

A version has 1,950 wake-ups of relays, 1,470 of satellites and 240 of sensors' hosts. One that does nothing costs 130 to 170 us, with the probe.
A relay makes about 70 system calls a round.

| Share of the hosts' 50 CPU-s in four jobs | s |
|---|---|
| The nodes and the link model | 17 |
| Sockets and frames, more than half of it in the kernel | 9.7 |
| The loop, the runner and the drivers | 9.2 |
| Disks, with packing and checksums | 4.9 |
| Logs, with 1.5 for their compression | 3.5 |
| Starts of jobs, and first connections | 3 |
| SHA-256 | 1.6 |

## Prefetches

| At each wake-up | A relay's wake-up, us | A satellite's | The prefetch itself |
|---|---|---|---|
| Nothing | 492 | 635 | |
| The code objects, functions, constants and types that a profile of 30 wake-ups found: 5,000 and 2,400 lines | 480 | 650 | 43 and 25, included |

| At each wake-up | A relay's wake-up, us | A satellite's | The prefetch itself |
|---|---|---|---|
| Nothing | 481 | 739 | |
| One line of each private page, for the TLB | 430 | 656 | 60, not included |
| Also of each page of the interpreter's text | 429 | 595 | 75, not included |
| Every line of the private pages, 12 MB | 419 | 628 | 330, not included |
| Every line of both | 437 | 537 | 420, not included |

The satellites' groups have different roles, so only the relays compare well. Even a prefetch of everything saves an eighth, and the best
one saves what it costs. `MADV_COLLAPSE` of the satellites' heaps again gained nothing that the noise did not hide. Neither was kept; all were patches of a few lines.

So the guess was wrong: data caches explain little. Two thirds of the hosts' time is plumbing that one process does not have, spread over many
functions, none of which has 5%. The rest of a cold start may be branch prediction, which no instruction can load. The machine has no performance counters to show that.

## Kept

None is large enough to time alone. The shares are of the hosts' samples before the change.

| Change | Share |
|---|---|
| A bulk payload is read into its own memory after 32 KiB, instead of being copied from a buffer | 1.4% |
| A log's offset in the record of lengths is computed once, not matched at each write | 0.6% |
| A standing host trims its heap at most every 3 s, not once a round for each job | 0.4%, and the page faults that follow |
| It collects cycles after four jobs have ended, not after four have started | 1% |

## Result

The target is missed. Eight lab jobs, at the same time as release 15c6c52e on the same cores, took 230 CPU-s against its 220. The compression of logs and the
prediction of every round's timeline had added more than these changes removed.

Not built, with the expected gain of the whole sweep: a native poller that reads and decodes frames, 3%, which needs a second implementation for
machines without a compiler; native packing, 0.6%; starting the fork server before the launcher's imports, 0.5%.
