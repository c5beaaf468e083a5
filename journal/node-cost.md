# The cost of the satellites' and relays' own code

## Problem

In week.toml, `Driver.run_slot` took 48% of the satellites' CPU time and 21% of the relays': the protocol, the link model, contact
lookups and routing. The target was half of that, with every message, time, random draw and row unchanged. **It fell by a fifth.**

## Method

- Calls were counted for each slot with `sys.setprofile`, in one process with placeholder training.
- Each of the 280 real hosts sampled its stack on `SIGPROF`.
- For times, each real host read its thread's CPU clock around `Driver.run_slot`, from 2,400 to 7,200 simulated seconds of two jobs.
  All variants ran at the same time on the same 3 vCPUs (AMD EPYC) of a busy machine, with a checkpoint every 45 or 60 s.

A version has 1,219 slots of satellites and 1,092 of relays. The most frequent kinds, with the distinct functions of one slot:

| Slot | A version | Before | After |
|---|---|---|---|
| A relay's request timer | 485 | 49 | 40 |
| A satellite only forwards | 271 | 48 | 34 |
| A satellite's transfer ends | 226 | 42 | 26 |
| A relay's upload grant | 202 | 62 | 54 |
| A version arrives at a relay | 200 | 44 | 36 |
| An outcome arrives at a relay | 200 | 37 | 37 |
| A packet reaches its destination | 195 | 78 | 67 |
| A gateway admits a relay | 185 | 114 | 84 |

The satellites' calls fell from 332,000 a version to 208,000, and the relays' from 68,000 to 58,000.

## Each change

One run of all five variants. Each row includes those above it.

| Change | A satellite's slot, us | A relay's |
|---|---|---|
| Before | 425 | 197 |
| A link's rate, end, quality and frame size are looked up once for a contact (`OpenLink`). Idle channels are skipped. | 403 | 197 |
| Checkpoints and copies leave `__dict__` alone | 358 | 171 |
| The [urgent search](bugs/urgent-search-planned-every-relay.md) is bounded, and a gateway skips its empty queues | 338 | 168 |
| A relay chooses its gateways with fewer calls | 339 | 157 |

Two more runs of the first and the last row gave 393 and 308, then 385 and 299, for satellites; and 191 and 156, then 201 and 157, for relays.
Over the training's CPU time, the whole satellite processes took 2%, 8% and 9% less in the three runs, and the relays' 3%, 2% and 4% less.
Those figures include the jobs' starts and frequent checkpoints.

The rows of 400 seeded fault trials, and of field.toml, lab.toml, ground.toml and burst.toml in one process, are the same as before.
So are those of week.toml and faults.toml in 312 processes.

## Instance dictionaries

The largest gain deleted no work. Python 3.11 keeps an instance's attributes in an array until something reads its `__dict__`. From then on
the interpreter specialises each access as `LOAD_ATTR_WITH_HINT`, which never hits a dictionary with shared keys.

| Instance | Ten attribute accesses, ns |
|---|---|
| New | 55 |
| After `vars`, or made by `pickle` or `copy.copy` | 280 |
| With a dictionary of its own | 73, and its method calls are slower |
| With `__slots__` | 58 |

The checkpoint's encoder read the `__dict__` of every node, cell and main loop, so a job was slower from its first checkpoint on.
A benchmark of under 45 s cannot show that. Standing hosts also unpickle or copy the plan, the timing and the mobility.

`attributes.py` lists an instance's attributes from the names that its class's methods use, and restores unpickled ones with `setattr`.
The listing takes a tenth of a checkpoint's time in the hosts, which is 0.5% of the relays' samples.

An instance with 30 attributes also gets a dictionary. Two cached values took `Relay` from 29 to 31, which a census of the real hosts'
specialised instructions showed, so it is back at 29. The coordinator's own plan and mobility still have dictionaries, because it pickles them.

## Not kept

| Option | Result |
|---|---|
| `__slots__` on most classes of the nodes and backends, added by a hook at import | 308 and 154 us, against 308 and 156 without |
| Inlining the rest of a forwarding slot | Not built. Ten of its 34 functions could go, for an estimated 1% of the satellites' time. |

## Wrong guesses

- The protocol's fixes since ce4b07bf were thought to add work to each slot. They add 0.6% to the satellites' calls and 2% to the relays'.
  What grew is the SHA-256 of each whole upload at the aggregator (3.6% of the satellites' samples) and the scrub of the disk's index (0.7%).
  Both detect damage, so they stay.
- The calls do not grow with a job's age. After 590,000 s and its faults, a version has 6% more in the satellites and 1% more in the relays than after 4,800 s.
  The archive's scrub reaches its limit of 8 MiB for each copy and pass window after 38 versions.

## What stands in the way

Shares of the hosts' samples after these changes, in one run of 40 versions:

| Part | Satellites | Relays |
|---|---|---|
| All of the nodes' code | 43% | 20% |
| SHA-256 of uploads and versions | 4.0% | 3.6% |
| Reading and checking stored blobs | 6.7% | |
| The merge and the commit | 3.5% | |
| Unpacking the stored payload for its upload | | 3.3% |
| The link model | 8.1% | 0.6% |

A third of what is left is passes over bytes that the promises need. The rest is spread over some hundreds of functions, none with 1%,
which the protocol runs to make its decisions. Half would need fewer messages, and so other results.
