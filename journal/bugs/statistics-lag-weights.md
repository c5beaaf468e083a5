# A version's running statistics described other weights

## Symptom

On the lab's fleet, a CRNN with BatchNorm had a macro recall of 0.30 at version 8, and 0.51 with statistics recomputed on training clips.

## Cause

Relays measure the statistics before the server's step. `adaptive` gave every tensor a step of root mean square 0.03, which is the size of
a convolution's initial weights. The earlier measurements in [buffers.md](../buffers.md) compared merge rules with each other, and never with recomputed statistics.

Two smaller faults were of the same kind. InstanceNorm and users' own layers have no counter of steps, so their moving average was never reduced to its round.
`fedadam` and `fedavgm` kept the moving average too.

## Fix

[running-statistics.md](../running-statistics.md) has the design, and the lag that remains.

## Test

`tests/learning/test_running_statistics.py`. With the fix disabled, its recurrent model has 0.586 against 0.675 with recomputed statistics; with it, 0.708 against 0.723.
Its model with average pooling had 0.251 against 0.347 until the aggregator corrected the statistics for its step, and now has 0.328 (seed 101).
