# The merge and the split step

## Problem

A round is merged in whatever order uploads arrive, on several satellites in turn, and must give the
same bytes. Float addition is not associative, and other simulators have reported exactly this bug.

## Decisions

Only the fixed-point merge was built; the alternatives in this table were rejected by reasoning.

| Decision | Reason | Rejected |
|---|---|---|
| int32 values, integer weights, int64 sum | Order cannot matter, and a half-merged round is one array. | Keeping payloads and adding floats in relay order: a handoff would carry up to 200 x 216 KB in place of 432 KB. |
| Scale 2^20 | Resolution 1e-6, and a range of 2048 that leaves room for BatchNorm variances. | 2^24: a range of 128. |
| Scale 1 for integer tensors | `num_batches_tracked` grows by the step count, which can exceed 2048. | One scale for all. |
| Weight limit from relay count and staleness limit | Overflow is impossible before the run starts. Large clip counts are scaled, not clamped, so their ratios survive. | Refusing a contribution when the sum is full. |
| Checksums modulo 2^64 with odd coefficients | One integer dot product; any single wrong value is detected. About 0.1 ms a contribution. | A prime modulus, which needs wider products. |
| A new strategy object for each call | State in an attribute would differ between satellites, and so depend on handoffs. | One long-lived object. |

Keeping buffers out of the server optimiser is not enough to keep a variance positive. A stale
contribution's decrease is relative to an older, larger variance, so parent + mean change can be
negative. Sending absolute values would fix that, but payloads would no longer be plain changes. Such
an element kept the parent's value instead, until revision 2 (buffers.md) averaged the values.

## The split step

Each half is a chain of stages over one flat vector, so a session is a vector and a few views, and
SGD is two array operations. The built-in model is described without PyTorch, which is imported only
when a stage needs it: the lab's data, partition and learner build in 0.4 s, against 1.4 s with a
PyTorch model. The back pass uses the sum of the sensors' mean losses, so the 1.3 MB activation
gradient needs no rescaling; the 216 KB weight gradient is divided instead.

Clips per CPU-second on one core of a shared, loaded AMD EPYC machine: whole split rounds without
sockets, alternated three times with the plain PyTorch pool's loop (unsplit, batch 80, channels-last),
on each of two occasions.

| Model | Split | Plain loop |
|---|---|---|
| Lab model, cut 1 | 15,400 to 21,000 | 2,900 to 3,900 (first repeats: 1,200 and 1,300) |
| Lab model, cut 2 | 15,100 to 24,900 | 2,800 to 4,300 |
| `examples/model.py` (one block on the kernel) | 3,800 to 5,400 | 2,700 to 3,900 |
| GroupNorm, GELU, average pooling (no kernel), cut 1 | 2,500 to 3,100 | 2,200 to 3,200 |
| The same, cut 2 | 1,700 to 2,600 | 2,100 to 3,900 |

Without a kernel the split step is slower than the plain loop: the ratio in each pair was 0.78 to
1.24 at cut 1, and 0.60 to 0.85 (median 0.84) at cut 2. In a profile of cut 2, 78% of the time is
inside PyTorch's operators and autograd engine, which run the fronts as ten batches of 8.
