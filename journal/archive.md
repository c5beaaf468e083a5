# The archive: repair must outrun loss

## Problem

Three holders near the first aggregator kept every version, and a new holder fetched 8 versions per
request from one source. The reply was one message, so each hop waited for all 8 and only one link
of the route worked at a time. Repair time was proportional to the job's length times the hops. In
`slow_repair.toml` (217 KB a version, 500 kbit/s, two holders lost every 1,400 s) versions vanished
from every satellite before version 100.

## Design

- **Shards.** Stripes of consecutive versions go to up to 32 shards in turn, three holders each.
  The record names the holders, so its size depends on the constellation and not on the job: under
  1,000 bytes for 80 satellites.
- **Stripes, not version mod shard count.** Round robin would wake up to 78 holders at every poll of
  a 25-version lab job. With stripes of 32, such a job has three holders, as before.
- **One message per version, a window per source.** The hops work in parallel, and both surviving
  holders send at once.
- **A replacement must answer first.** Six candidates are polled together. Trying one at a time
  costs a failure timeout for each dead neighbour, and every new aggregator forgets who was dead.
- **The record drops a version when its three holders report that version**, not a whole prefix.
  Otherwise a repair, or one version that is gone for good, makes the record grow.

Considered and not built: placement by a hash of the version, with no table. Every node would need
the same view of who is alive, which only the record provides. Erasure coding would save disk, but
a repair would read more than it restores, and the crosslinks are the bottleneck.

## Measured

Simulated seconds from a loss of two holders of one shard until every version is on three disks
again, from the drivers' log of the disks. 3W is 1,314 s. The shards and the windows were not
timed separately.

| Job | Losses | Versions to rebuild | Repair |
|---|---|---|---|
| `slow_repair.toml`, 100 versions | 6 | 1 to 31 | 308 to 604 s |
| The same to 1,050 versions, losses from version 1,000 on | 18 | 32 to 65 | 289 to 828 s |

Copying 1,000 versions over one link would take 3,470 s. A shard grows again once the stripes wrap
around, at 832 versions here, by 1 / 26 of a version for each commit.

## Outcomes after a rolled-back relay disk

The record keeps one outcome per relay, so an older base was answered `superseded`. Keeping the last
few outcomes only moves the limit. The manifests already say what was merged, and a contribution can
only be in the `max_staleness_versions` + 1 versions after its base, so their holders search them.
A refusal is not stored, but its reason stays true and is derived again. `superseded` remains for
work that no aggregator decided, and for a manifest that has no copy left.

## What went wrong on the way

- The record dropped a version on the report of a holder that had since restarted empty (2 of 150
  seeds). A report now counts only while its incarnation is the latest known.
- `recover` stopped at the first missing number, so a disk with only a later shard gave nothing.
- Busy relays prefetch a version, for the rule that a commit reaches a relay within W. The first
  gateway served one prefetch at a time, although each relay has its own link; it sent a version
  twice when the relay became idle during its prefetch; and at 0.25 kbit/s the repeated requests
  took 1.6 s each from an upload.
- A gateway whose query met a commit in progress got the previous version, was not subscribed to the
  next, and asked again only after a tick, when its pass had ended.
- With one shard and everything else as it is, `test_repair_outruns_the_loss_of_two_holders_in_every_three_windows`
  loses two versions for good. So the windows alone are not enough.

## Memory

The satellites' processes in `satellite_memory.toml` (226 satellites each) grew from 102-126 MB at
version 1 to 181-247 MB at version 26. tracemalloc showed two causes: each satellite that had ever
been a gateway kept two versions, and each process kept six hours of contacts as Python objects.
SQLite's page caches, the first guess, held 5 to 9 MB. With both freed, the processes have 125-151 MB
at version 14 and 132-154 MB at version 27.

## Copies that vanish without a sign

Two disks deleted after their last access left a `finished` job with versions on one disk, because the drain trusted
the last confirmed record. And a holder scrubbed one version at each poll, so a pass took longer as the job grew: a
corrupt copy of version 5 was still there 2,921 s later, against a bound of 1,479 s.

- **Scrub by age.** A poll checks every version that was last checked W ago. Polls are at most W/2 apart, so detection
  takes 1.5W and leaves as much for the repair. The bound forces a full pass in every window, which is quadratic in the
  job's length, so the scrub uses the disk's CRC-32 and not SHA-256. It writes and sends nothing.
- **Confirm at the end.** Once the record shows a complete archive, the main loop has each holder read its copies.
  A changed file restarts the satellite, a corrupt copy postpones the end by a tick, and the protocol repairs both.
  A further round of polls would do the same, but would lengthen every job by up to W/2 and change its history. This
  check takes no simulated time and one barrier.
- Restarting a holder for one corrupt copy was rejected: it turns a bad value into a lost satellite, and three such
  values into a lost quorum.
