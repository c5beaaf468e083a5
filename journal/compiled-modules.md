# Compiling the hot Python with mypyc

**Problem.** The interpreter took a third of the sweep's CPU, mostly in processes that wake briefly with cold caches.
One compiled library would let all of them share one copy of the code.

**Decision.** Not kept: the measured gain is under 5%, and jobs on several machines failed. The experiment is 56b972e with
935ab14, which it needs to build; 03a09b0 reverts it.

## The design

`protocol/`, `simulation/`, the contact plan, the routing and the hosts' loop went into one library. Its name held the digest of the
whole source, and an importer replaced mypyc's per-module shims. So after any edit the source ran, never a stale build.
The build took about 130 s of CPU, and added 13 s to `make install` on 32 cores.

## Figures

The 40-job sweep on 32 cores, alternately with 6088c53, in the order of the runs:

| | Interpreted | Compiled |
|---|---|---|
| Thousand clips per second | 99.6, 135.5, 148.9 | 133.3, 141.1, 159.4 |
| User CPU, us a clip | 135.6, 132.5, 130.5 | 129.7, 129.4, 127.0 |
| Kernel CPU, us a clip | 28.5, 18.9, 17.4 | 19.2, 18.7, 17.3 |
| Stolen CPU, us a clip | 109, 51, 39 | 58, 47, 31 |

The median throughput rose by 4.2%, inside the baseline's range. The host was busy and grew quieter with each run, which favours the
compiled form, so only the CPU times say much: user time fell by 2 to 4%. No quiet host was measured.

In a profile of one compiled job, the library had 3.5% of the samples and libpython 24.5%, but the bytecode loop only 2.9%.
Dictionary and attribute lookups and allocation remain. The likely cause is that messages, records and the scenario are msgspec
structs, which mypyc cannot compile and reads by name. Compiling would need native message classes to gain much more.

## What matched, and what failed

- Both forms had the same final digest on lab.toml and faults.toml after 6 versions, also in one process, and the same decoded
  logs in 240 seeds. They read each other's checkpoints.
- 21 tests of `tests/cluster` failed with compiled modules; in those that were read, hosts died repeatedly. The cause was not traced.
- Run-time type checks found a `frozenset` that `-=` had turned into a `set`. Such an error fails a job only on the path that has it.
- An `int` in a `float` attribute becomes a float, so `Transmission.byte_count` has other bytes on disk.
- Compiled classes refuse test doubles and interpreted subclasses, so pytest's own process had to stay interpreted.
- Wrong guess: patching mypyc to make every class serializable has no effect. The build added decorators to a copy of the source instead.
- mypyc 2.5 crashes on a positional class pattern of a struct when msgspec's types are hidden from it.
