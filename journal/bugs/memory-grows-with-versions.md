# Memory grows over a long job

## Found by

The independent test of the commands: 549 to 1,087 MB over 1,400 versions, with 69 processes.

## Symptom

With 60 satellites, 8 relays, the default model and 69 node processes, the anonymous PSS was 884 MiB at version 36 and 1,233 MiB at 450.
With probes in every host, it was 1,102 MiB at version 88, 1,393 at 523 and 1,527 at 1,023. By then most satellites' processes had levelled at 21 MiB.

## Cause

No leak was found in the hosts: the bytes that `malloc` had handed out stayed at 2,420 MB, summed with the shared ones, over 200,000 simulated seconds.

- Every satellite takes the busy roles in turn. Its process then keeps up to 12 MiB of free heap, and probably its copies of inherited pages.
- The dispatcher's cache of base versions fills to its 32 MiB by about version 160.
- Two small parts have no bound: the coordinator gains about 8 KiB for each version, and the holders' indices of the archive about 1 KiB.

## Fix

A host with satellites trims its heap at every trim period, whatever it has gained. With 60 satellites, 8 relays and 96 processes, for which `plan`
estimates 1.3 GB, the anonymous PSS in MiB was:

| Version | 60 | 180 | 430 | 670 |
|---|---|---|---|---|
| Before | 1,157 | 1,364 | 1,426 | 1,463 |
| After | 927 | 1,078 | 1,129 | 1,164 |

So it is not quite level: 8% more over the last 490 versions. `tracemalloc` in three hosts found 90 to 165 KB of new objects over 260 versions, mostly
one connection for each new peer. Their resident memory rose by about 1 MB, probably copies of inherited pages, which the parent's size bounds.

Cost: the weekly sweep, run alternately, took 61.1, 60.0 and 60.7 s, against 64.1, 59.4 and 59.1 s before.

## Test

`tests/learning/test_retained_heap.py`.
