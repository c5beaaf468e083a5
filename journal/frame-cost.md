# What a host's frames and cold memory cost

## Problem

Sockets and frames took a third of the satellites' CPU time in week.toml, and a quarter of the relays'. The target was half the hosts' time for a
contribution. All figures are from two of its jobs on 3 vCPUs of a busy Intel Xeon (model 207) virtual machine. [Earlier entries](wake-up-cost.md) used AMD EPYC.

| Share of `perf`'s samples, % | Satellites | Relays | Coordinators |
|---|---|---|---|
| The interpreter | 64 | 70 | 56 |
| The kernel | 18 | 13 | 25 |
| Of that, receiving and sending | 8.5 | 3.8 | 15 |
| Of that, page faults | 2.2 | 1.9 | 0.5 |
| `memset` | 1.6 | 1.4 | |
| msgspec | 3.5 | 3.2 | 3.0 |

Within the bytecode loop, the 20 hottest instructions have half of the samples. They follow loads from code objects, globals, constants, types and
attribute values. So on this CPU a wake-up pays for data cache misses. A relay's touches about 2,000 lines of such objects, out of 4,400 lines on 850 pages.
A chain of loads over 65,536 lines takes 35 ns a line if they are adjacent, 92 ns if they are 4 KiB apart in huge pages, and 231 ns with a small page for each.

## Kept

| Change | Measure | Without | With |
|---|---|---|---|
| A large payload is the result of one `recv`; local connections have one class; fewer calls (2297ff50) | Samples in the plumbing for each 100 others: satellites; relays; coordinators. One pair. | 47.8; 33.9; 35.4 | 43.6; 31.3; 33.4 |
| | Satellites, and relays, over training, in that pair and another | 0.496, 0.519; 0.459, 0.478 | 0.493, 0.510; 0.456, 0.484 |
| Detached bodies under contact faults (55364b08) | Satellites over relays, with `batch_size = 1`, at the same time on the same cores | 0.962, 0.943, 0.932 | 0.913, 0.906, 0.882 |

The first saves 2% to 3% of a host's samples, which its whole CPU time cannot resolve. The second saves 4% to 5% of the satellites' time.

**One read.** A payload of 64 KiB or more is padded to start where the receiver's first read of 4 KiB ends. Its next `recv` then allocates the
payload without filling it with zeros. If the payload is not aligned so, or has not wholly arrived, it is still read into a buffer.

**Detached bodies** were off whenever contacts could fail, and so in all of week.toml: a satellite sends a packet both over a silent link and around it,
and the first copy to arrive took the body. One copy has `is_redundant` and the other `failed_links`, so the destination now keeps the body of such a packet.
That was 105 of 14,605 bodies in 88 versions. They would add up to about 300 MB in a week's job, and no timeout can prove that a second copy was lost.
But a checkpoint lists every packet in transit, so each host then drops all other bodies. That costs one more barrier for a checkpoint without any,
and also frees the bodies of lost packets, which used to stay until the job's end. A hop that carries only a key travels in the report and the next grant.
Links that duplicate packets, and slowed links, still switch it off, because their copies have no mark.

## Not kept

The first table's variants ran in some relays of one sweep, chosen by index. Each figure is their CPU time from 3,000 simulated seconds on, over that of the unchanged
relays, after dividing each relay's by its own in an earlier run. A column is one run. All were patches outside the product.

| Variant | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| libpython's text in huge pages | 1.01 | | | |
| `MADV_COLLAPSE` of about 9 ranges of 2 MiB with private pages | 0.97 | | | |
| pymalloc's inherited pools filled, so that new objects are adjacent | | | | 1.02 |
| A trace that lists the lines of each wake-up, without using them | | 1.04 | 1.05 | 1.05 |
| That, and a native prefetch of the lines that a tenth of the wake-ups touch | | 0.94 | 0.97 | 0.98 |
| That, with two thirds of those lines in huge pages | | | 0.93 | 0.89 |

The prefetch saves 14% of a relay's samples and costs 9%, or 6% with huge pages. With them it would save 7% to 11%, and perhaps 15% without the trace's
lasting cost, whose cause was not found. But it needs about 20 MB more for each of 312 hosts, native code, and CPython's object layout, and a similar prefetch gained nothing on EPYC.

| Trimming a standing host's heap | Satellites over relays | Page faults, thousands | Growth of their memory, MB |
|---|---|---|---|
| Every 10 s, or 30 s where three sweeps share the cores | 0.900, 0.889, 0.888 | 672, 691, 687 | 247, 327, 399 |
| Once 6 MiB more are free (f976510a), measured in every eighth round | 0.913, 0.906, 0.882 | 587, 585, 593 | 396, 470, 418 |
| In a pair of longer runs: every 10 s; never | 0.913; 0.874 | 1,005; 492 | 349; 787, and growing |

Measuring the free heap in every round took 1.3% of the satellites' samples, because `mallinfo2` walks the free lists.

## Wrong guesses

- Page faults were expected to cost a tenth. They cost 2%, and the relays' are nearly all in their first rounds: 690,000 after 14 versions and 720,000 after 44.
- The limit on free memory first seemed to save 3%. That comparison ran beside other work, which stretched the wall time, so the old rule trimmed several times as often for each version.
- Attribute lookups that the interpreter cannot specialise were suspected. By a count of the executed instructions they are 5% of a relay's attribute operations, at dozens of places.

## What stands in the way

Transport is still 20% of the satellites' samples and 16% of the relays'. In the satellites, 9% are the kernel's two copies of each upload, version and record, and
a wake-up's `epoll_wait`, read and reply are most of the rest. Uploads could stay packed until the aggregator, for an estimated 2% of the hosts' time, if the link model could slice a packed value.
