# Late regions and masked weights

The restart of this entry damaged converged models. [converged-models.md](converged-models.md) has its replacement.

## Problem

When 3 of 15 relays first connected after 90 versions, their four species had recall 0.00 ten versions later, against
0.80 under `fedavg`. All runs here use wildlife30 and `benchmarks/ideal_fleet.py`.

I first suspected the output biases, but they were only about -0.05. By version 90 the training set is fitted: the
step size has fallen from 0.03 to 0.002, and the output weights are four times `fedavg`'s. The new region raises the mean
change's norm from 0.003 to about 0.8, which a normalised step ignores. The cosine rises to 0.8, but Kesten's rule lowers
`progress` by only 0.03 a version from 14.

Setting `progress` by force at the first such version (3 seeds) showed that the step size is the whole cause:

| `progress` | Recall after 4 versions | 6 | 10 |
|---|---|---|---|
| 14, unchanged | 0.00 | 0.00 | 0.00 |
| 4 | 0.01 | 0.51 | 0.91 |
| 2 | 0.48 | 0.86 | 0.91 |
| 0 | 0.77 | 0.92 | 0.91 |

## Detecting it

The signal is the norm over its recent peak. The table has that ratio at false alarms (the strategy suite and the versions
before a region connects), and when a region connects after 15 to 90 versions.

| Peak | Largest false alarm | At a connection |
|---|---|---|
| Decays by 0.8 | 9.1 | 6.4 to 130 |
| By 0.9 | 7.3 | 2.5 to 127 |
| By 0.95 | 3.0 | 0.9 to 108 |
| By 0.8, of the lesser of two successive norms | 3.3 | 4.4 to 254; 1.0 if the region contributes to every fourth version |

The first rule, with a threshold of 3, learned the region. But its false alarms cost 0.005 on `outage`, and one seed had
0.42 for 0.46 at version 90. The last rule misses an intermittent region, so the kept one also counts a quarter of a
single version's norm. Letting that quarter raise the peak was a mistake: it cut a rise of 10 into two small ones.

The late species' mean recall 10 versions after the connection (2 seeds):

| Case | Revision 1 | Restart | `fedavg` |
|---|---|---|---|
| After 90 versions | 0.00 | 0.80 | 0.76 |
| After 15 | 0.88 | 0.87 | 0.57 |
| After 30, 60% stale | 0.83 | 0.89 | 0.59 |
| After 30, 2 of 42 relays | 0.73 | 0.81 | 0.00 |
| After 40, in every fourth version | 0.49 | 0.83 | 0.00 |

With the protocol, the first case has 0.81 and 0.91. The cost: a relay whose changes are wrong and very large also restarts the step.

## Masked weights

Orthogonalisation and weight decay moved weights whose gradient was masked. The mask is Δ != 0 in the current version, so
a weight that is pruned later stops too, whatever its momentum. It also stops the weights of dead units.

Masking with `np.copyto(where=)` made a commit about 20% slower. With multiplication, and the grid rounded in place, a commit
of the lab model takes 4% to 5% less CPU time than revision 1 did (three pairs, each sharing one core).

## The suite

Seeds 21 to 23, with the targets of adaptive-strategy.md's table. Revision 2 has both changes.

| Task | Versions: revision 1 | 2 | Final recall: revision 1 | 2 |
|---|---|---|---|---|
| `short` | 7 | 7 | 0.799 | 0.798 |
| `noisy` | 17 | 16 | 0.723 | 0.723 |
| `long` | 58 | 53 | 0.615 | 0.618 |
| `burst` | 19 | 19 | 0.791 | 0.792 |
| `few-relays` | 9 | 9 | 0.739 | 0.738 |
| `wildlife-stale` | 14 | 13 | 0.561 | 0.558 |
| `mnist` | 7 | 7 | 0.982 | 0.982 |
| `long-stale` | 50 | 49 | 0.659 | 0.660 |
| `outage` | 14 | 14 | 0.814 | 0.813 |
| `local-adam` | 6 | 6 | 0.821 | 0.820 |
| `mnist-one-label` | 15 | 15 | 0.969 | 0.969 |
| `wildlife-deep` | 16 | 21 | 0.535 | 0.538 |

The curve of `wildlife-deep` is flat at its target: with seeds 21 to 29, it takes 17 and 18 versions, and ends at 0.538 and 0.537.

The lab sweep, with the protocol, reaches its target in 3 (4 jobs), 4 (15), 5 (15), 6 (5) and 7 (1) versions: a median of 5, as before.
