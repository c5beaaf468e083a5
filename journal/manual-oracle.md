# Recomputing pairs of learning features from the manual

## Problem

Each learning feature had tests of its own, and most wrong models came from two features together: a median with stale buffers, or an algorithm with unequal sensors.
The earlier PyTorch references stopped at a contribution or at `fedavg`. `checker/` recomputes the server's step, but not the contributions.

## Design

`tests/oracle/` has a round in float32 PyTorch and the merge in NumPy, written from the manual's pages. It imports no arithmetic from the product or from `checker/`.

| Choice | Reason |
|---|---|
| A sensor holds copies of one clip | The manual does not specify the sampler, and every batch is then known. |
| A version is computed from the recorded payloads, and a payload from the recorded base | Errors do not accumulate, so the tolerances are 0.01% of a step and 0.5% of a change. |
| A greedy cover of pairs | 15 features need 18 to 20 jobs, of about 10 s of CPU each. |
| `tanh` and average pooling | A kink would turn a rounding error into another gradient. |

## What failed

- The mean as a sum of fractional shares gave 1e-17 where the integer sum is 0, so the mask moved one weight by a full step. The oracle now sums integer multiples.
- Adam normalises a gradient near 0, so single elements differ by 2%. With Adam, the comparison uses each tensor's 90th percentile.
- With Adam, the errors of SCAFFOLD's relay state grew over 24 versions, in 5 of 38 jobs. The oracle's algorithm now derives its state from the sent change, and all 38 agree.
- The round was first in float64. With 40 versions, 4 of 36 jobs of seeds 31 and 32 then differed, from version 24 on. In the two with Adam, PyTorch's own float32 differed from float64 in 240 and 224 tensors, and from the product in none.
  The other two missed in SCAFFOLD's extras, which divide a change by the learning rate. With a float32 round and the same tolerances, all 36 agree.

## Results

Seeds 0 to 2 agree, with up to 30 versions. On the former release, 13 of the 20 quick tests failed.
It omits `splitfed_v2`, privacy's noise, faults and forks, and no job is made to restart for a new species.
