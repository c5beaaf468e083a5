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

Open. Trimming a host after 1 MiB instead of 12 gave the same digest and 1,005 MiB at version 437, instead of 1,223. But that still rose, from 849 MiB at
version 80, and its cost in page faults was not measured on a quiet machine, so it was not kept. A lower `--processes` should lower the plateau.

## Test

`tests/learning/test_retained_heap.py`, an expected failure, shows the first cause.
