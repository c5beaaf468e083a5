# Robust merges

## Problem

The open round was one int64 sum. A median needs every payload, and an acknowledged one must survive the loss of two satellites.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Replicating the payloads | One blob for the round, one for each payload, or one for each write | One for each write. The first would send all earlier payloads again with every write. The second adds a digest to every record, and a stored value, for each relay. |
| The sum | Drop it, or keep it too | Keep it. The relays' checksums still show that it holds exactly the manifest. It costs two payloads. |
| When the replicas drop a version's payloads | With the next commit, as its sum, or after its publication | After its publication. Otherwise each handoff would carry two rounds. A cold start [takes them from another replica](bugs/robust-payloads-lost-in-cold-start.md) if the version was not saved. |
| Evidence | `record.payloads`, or the version's file under `audit/` | `audit/`. The former takes four times a payload's size, and a fork does not copy it. |
| Krum's distances | A float64 Gram matrix, or exact integers | Exact. A matrix product rounds by the CPU's type, and a near tie would then select another relay on another machine. Words are split into 16-bit limbs, for which BLAS is exact. |
| A variance with a high word | The median of each word, or of the value | Of the value. The words' medians can come from different relays. |
| Weights | Weighted variants, or none | None, as in the papers. A corrupt relay could otherwise claim a large clip count. |
| Who checks the norm | Only the aggregator, on the payload, or first the relay, in its header | Both. With the aggregator alone, 6 of 320 seeds violated P5: a relay repeated a refused contribution from an old disk, and was told `stale`, because no header showed the first reason. |
| The faults' rows | `fault_fired`, or a type of their own | Their own. Many rules excuse a node for the duration of any fault that names it. |
| P4 while the only relay with contact is refused | Exempt it, or report the gap | Report it, as for a non-finite change. |

## Results

The lab's fleet, 8 versions, one seed. One relay of 200 multiplies its change by -100. CPU seconds are of single runs on four cores of a shared machine.

| Merge | Macro recall | CPU seconds |
|---|---|---|
| Mean, without the fault | 0.578 | 55.8 |
| Mean | 0.375 | 54.3 |
| Mean, with `max_update_norm = 3` | 0.574 | 53.5 |
| Median | 0.557 | 62.7 |
| Trimmed mean | 0.587 | 62.0 |
| Krum, of 100 | 0.592 | 59.5 |

For 2 versions of tenfold.toml, the mean took 123 CPU seconds, the median 245 and Krum 270. The timing allows for a write of 2,000 payloads, so rounds were shortened to 375 s
and merged 21% fewer clips. The verdict had no violation.

In `examples/corrupt_relays.toml`, the mean reaches a recall of 0.17 and 0.21 in two seeds, and the three others 0.80 to 0.82.

## Campaigns

320 seeds from 240,000,100, 2,240,000,100, 3,240,000,100 and 4,740,000,000 ran with `checker/`. The six P5 failures above pass since the header declares the excess. These remain:

| Seeds | Failure |
|---|---|
| 3240000125, 3240000173, 4740000023 | P4, while a corrupt relay is refused. They pass without that fault. |
| 4740000021 | P4 by 6 s, in `verify` alone. It passes without the profile's settings, and fails without its corrupt relay too. |
| 3240000113 | Rule 5 by 6 s, also without these settings |
| 240000207 | Training diverges after 59 versions. |
