# The contact plan

## Problem

About 280 forked processes ask the plan which links are open, inside the slot barrier, and a job's
length is unknown in advance. Tenfold has 3.2 million relay-satellite pairs. So the plan must be
lazy, cost a process almost nothing when it reaches a new hour, and not test every pair.

Timings are from one core of a shared AMD EPYC, with a load average of 4 to 16. They are three runs
each unless stated; the tenfold ones vary by up to 50%.

## Decision

One block per hour: flat arrays sorted by source, in a file named by a hash of the inputs. A process
maps the file and converts only its own node's rows to objects.

| | lab | tenfold |
|---|---|---|
| Computing one block | 47, 49, 47 ms | 1.8, 1.5, 1.3 s |
| First query in a cached block (one run) | 0.2 ms | 0.5 ms |
| Later `get_contact` (mean of 100,000) | 0.4 us | 0.4 us |
| Building the plan from a warm cache (one run) | 4 ms | 66 ms |

Resident memory of a process that queried every lab node was 65, 66, 67 and 67 MiB after 10, 20, 40
and 60 simulated hours.

A block is computed without state, over its hour plus a margin: 1.5 times the longest pass for
ground contacts, and 30 minutes for crosslinks. Two other designs were considered and not built.
Stitching exact hours together needs three computed hours before the first answer. Cutting contacts
at the hour would close every permanent crosslink at the same instant, which a protocol would
notice. The price of the margin is that crosslinks are computed twice over, and that a crosslink
longer than the margin has no single identity for the failure draw.

## What each step gains

| Step | Without | With |
|---|---|---|
| Testing a 600 km cell of relays only against nearby satellites: 80 minutes of tenfold passes | 14.1 s (one run) | 1.05, 0.77, 0.79 s |
| The same on lab | 81, 87, 85 ms | 24, 17, 17 ms |
| One packed 64-bit key instead of `np.lexsort`, 1.07 million rows | 188, 187, 186 ms | 72, 60, 61 ms |

Edges are found by integer bisection on the cubic through four samples 32 s apart, so no further
SGP4 call is needed. The tests compare them with a one-second sampling, to one second.

The cost follows the number of contacts. That number is itself the product of the relays and the
satellites in view, so it rises 100-fold when both rise tenfold:

| Satellites (grid), relays | Contacts in an hour | One block |
|---|---|---|
| 144, 200 | 8,616 | 39, 39, 40 ms |
| 480, 600 | 83,450 | 145, 145, 151 ms |
| 1,584, 2,000 | 901,144 | 0.90, 1.37, 0.89 s |

Removing that product would mean scheduling only some of the visible satellites for each relay,
which changes the model. With `crosslink_topology = "range"` the candidate search is over all pairs,
as is the output at a fixed range. Writing `contacts.csv` for four tenfold hours took 4.4 s (one run,
before the faster sort); for lab, 43 ms.

## Check against the scenarios' comments

Over one day:

| | Comment | Computed |
|---|---|---|
| lab passes | 4 to 8.7 minutes | 4.0 to 8.75; pass window 470 s |
| lab coverage | 82% to 97% | 82.3% to 96.9%, as each region's mean over its relays |
| faults passes | 4 to 6.3 minutes | 4.0 to 6.42; pass window 348 s |
| faults, khumbu's longest gap | up to an hour | 51 minutes for the whole region |

The coverage first seemed wrong (90% to 100%), because it was measured as the union over a region.
The slightly longer passes may come from the ellipsoid, which lies below the equatorial radius at
46 degrees; that was not checked.

## Wrong guesses

- A decayed satellite was assumed to keep failing in SGP4, or to be far off its orbit. A test with
  high drag showed valid positions again after the first failure. That failure is now final.
- A contact that ends before it starts was an error in every format. HDTN's own 10-node and 50-node
  plans hold such entries, so for HDTN it is a warning.
- ION's `cgr-test` plan was expected to give 678 contacts. Its ranges end at 36,000 s while `@`
  keeps accumulating, so 532 of them have no range.
- `find_next_rise_us` searched two whole blocks, further than the coordinator prepares. Each relay
  in a long gap would have computed the next block itself. It now looks 20 minutes ahead, and on to
  the end of that block.
- Relay numbers saved as `1.0` were taken for names and renumbered in row order, and a non-breaking
  space split a region in two. Neither gave a warning.
