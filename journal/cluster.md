# Sweeps and single jobs on several machines

## Problem

The goals were 85% efficiency for a sweep on 16 machines, and one tenfold job 3 times as fast on 8
machines as on one. The first is met and the second is not. Later work is in cluster-sweeps.md, and the current figures are in
docs/cluster.md. All machines have 8 virtual cores, and the same work takes up to 1.6 times as long on
one as on another. Figures are single runs unless a count is given.

## Sweeps

Wall time in seconds, with a fixed number of jobs for each machine:

| Design | Jobs a machine | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|---|
| Results through Dask's scheduler, 89 MB a job (`75d0bcb`) | 8 | 99.5 | 120.8 | 120.9 | 141.3 | 224.9 |
| Straight from the workers, 36 MB a job (`96bbd47`) | 8 | 74.3 | 104.0 | 102.5 | 138.4 | 197.6 |
| Changes 1 to 4 below | 8 | | | | 123.4 | |
| Change 5 too (`a94e963`) | 16 | 174.1 | 178.9 | 196.0 | 196.8 | 196.1, 201.1 |
| The same, but the launcher syncs each job's files | 16 | | | | | 205.3 |

The second row trained 3.77, 7.73, 15.46, 32.06 and 62.53 million clips: 39% efficiency at 16. Its jobs
ran for only 84 s a slot, so the time went elsewhere. These were then changed together, and their
separate gains were not measured:

1. Results were tar archives, unpacked by competing threads with `tarfile`'s per-entry path checks.
   They are now a MessagePack map, and one thread unpacks at a time.
2. Files with many zero bytes are compressed. Three quarters of a job's directory are SQLite files.
3. A worker keeps its fork servers, inputs and idle hosts between jobs, and takes the next job while
   it verifies the last.
4. The last jobs wait for a free machine instead of joining a busy one.

A timeline on 8 machines then showed every worker busy until the last 10 s, and the launcher idle. What
remained was serial: 3.7 s before the first job, and 11.8 s for the report of 64 jobs.

5. The report hashed every job's records again to see whether its verdict was current, which the
   launcher had just done. Without that (`cfd831c`), the report of 256 jobs takes 4 to 5 s.

With the syncs, a sample in the middle of the run showed the launcher at 1.5 cores, with nine results in
transfer. That process will be the next limit, not far beyond 16 machines.

**The old baseline was wrong too.** It was one machine, whose 51,000 clips/s were as many as the fastest
of the present 16 reaches. The reference is now the mean of all 16, each running the sweep alone.
Against the one-worker cluster's own run, the efficiency at 16 would read 90%, 88% and 86%. The jobs for
each machine were also doubled, which halves the share of the start, the tail and the report.

## One job

### The three designs

| Design | Lab, 3 machines, 3 versions (`75d0bcb`) | Tenfold, 8 machines, 4 versions (`75d0bcb`) | Tenfold, 8 machines, a version now |
|---|---|---|---|
| A barrier at every slot, for cells too | 23.0 s | | 13.3 s |
| Per-cell lookahead, satellites spread by failure domain | 13.1 s | 118.7 s | 8.3 to 8.6 s (3 runs) |
| Lookahead, all satellites on one machine | 11.7 s | 80.3 s | 7.7 s |
| One machine | | 106.9 s | 12.6 to 17.6 s (5 runs) |

All give the same digests. Spreading is the default, because only it survives the loss of any machine,
and it now costs 8% instead of 48%. The others remain as `runtime.cell_lookahead` and
`runtime.satellite_placement`.

### Where the time went

The first guess was the round trip: 960 slots of 3 ms are 2.9 s a version. But a version took about
25 s. The link log showed 10.8 GB of simulated traffic for the first version, all of it copied between
real processes: 8.2 GB of uploads over 19 crosslinks each, and 2.1 GB of versions. Neighbouring
satellites are in different failure domains, so nearly every hop crossed the network, whose
connections carry 60 to 270 MB/s.

The second version of the tenfold job on 8 machines:

| Change | Without | With |
|---|---|---|
| 78 hosts, by the cores, instead of 450 | 20.1 s | 8.9 s |
| A packet's body goes straight to its destination's host (`1365ae1`) | 11.3 s | 8.9 s |
| A connection repeats a version by reference, and packs contributions (`cb23b4b`) | 10.3 s | 7.9 s |
| Logs in batches under output commit, instead of a blocking round trip for each write (`a1ffdd4`) | not measured alone | |

The first two rows switch one change off (`--processes 450`, `links.duplicate_fraction = 1e-12`); the third is before and after its commit,
on other machines. On one busy machine with 40 processes, detached bodies cut the satellites' CPU time
for the first version from 28 to 19 s.

About 46% of a contribution's values are zero, and nearly all fit 16 bits. On a synthetic vector of
216 KB like that, a bit mask and 16-bit values give 61 KB, in 46 us and 33 us back. zlib at level 1 gives
65 KB in 1,605 us and 608 us back, which would cost the aggregator's host 1.2 s a version.

What did not help in the end:

| Attempt | The second version |
|---|---|
| 5 or 10 hosts of satellites instead of 15, before packing | 9.6 s and 8.6 s, against 10.3 s |
| 10 instead of 15, after packing | 7.9 s, against 7.9 s |
| All satellites on the root's machine | All slots of two versions in 17.7 s, against 18.4 s. Relays elsewhere have events in nearly every slot. |

### Why it is not 3 times

Three times would be 5.4 s a version. A trace of every slot gave:

| Part of a round | Slots | Wall time | Median slot | The slot waits for |
|---|---|---|---|---|
| Downloads and training | 240 | 2.3 s | 9 ms | A relay's host, which is in a training step |
| Uploads | 240 | 2.4 s | 8 ms | Satellites' hosts; 2,000 contributions reach one of them |
| The rest | 480 | 3.3 s | 5 ms | The slowest of about 16 hosts. The first report takes 2.3 ms. |

No slot is idle, and a message can arrive one slot after it is sent, so the satellites have no lookahead.
Not built, with estimated gains:

- Machines that exchange their reports directly would pay one trip a slot, not two: about 1.4 s. The
  root must then interrupt them for every observation that triggers a fault or the stop.
- Detached bodies for packets with several destinations, such as the record: about 0.6 s, which is what
  the compact placement gains.
- A coordinator on each machine would lift the limit of 450 hosts. In most slots a machine has only
  two or three hosts that are due, so it would save few messages.

## Faults

The first implementation, on the lab's job with 20 versions and a hang timeout of 15 s: 56.3 s without a
fault, 53.5 s with a power loss, 86.3 s with a pause, 81.5 s with a partition, and 41.5 s for the resumed
part after the launcher's death. A destroyed aggregator's machine cost one takeover. Two versions under
50 ms of delay and 1% loss took 88.6 s, against 7.8 s. Only `verify` judged those runs.

For the current table, the root was stopped for 13.7 s while the aggregator's machine was identified and
destroyed, because the role moves every few seconds of wall time. That time is subtracted. Those runs
preceded `f8115e8`.

On a loopback cluster, three runs of the checker's fleet took 61 random SIGKILLs of hosts and 8 of the
launcher, with no violation in the independent checker. With that scenario's own faults and no kills,
the history and the transmissions equalled those of one process, row for row.

Defects found:

| Defect | Fix |
|---|---|
| A silent machine cost two hang timeouts: one to ask it, and one for the answer | The root probes every second |
| Of two copies of a disk, the later mtime won. That trusted the machines' clocks, revived a fenced relay's contribution, and restored a disk that a fault had erased | The root records which agents are current; satellites' copies are ranked by their record |
| A host that outlived its root could still write to the directory that a resume was using | Each attempt has its own directory, and moves the earlier ones |
| A relay could store a payload whose report the dying root never saved | It reports the payload again when it boots |
| Moving a lost machine's hosts could give a survivor three failure domains | A host goes to the machine with the fewest |
| A lost machine was recorded as about 100 crashes with intact disks | One fault, with empty disks |
| A worker with older code failed the sweep with a zlib error | The launcher compares a digest of the source |
| A destroyed machine held a sweep's jobs for Dask's five minutes | Progress messages serve as heartbeats |

A fenced machine's satellite disks are still read at a resume. They may hold the only copy of a record,
and the protocol already tolerates an old disk.
