# More tie samples let wrong gradients pass the check

## Found by

Defects planted in a review of commit ca79391e.

## Symptom

Each parameter's gradient from the kernels was scaled in turn, for the three models of `benchmarks/scenarios/field_models.py` with seeds 1 to 6 and the batches of `lab.toml`.
Gradients below 1e-4 of the whole gradient's norm were omitted.

| | Before ca79391e | With it | With the fix |
|---|---|---|---|
| Factor 1.02, missed of 1,080 | 253 | 362 | 254 |
| Factor 1.05, missed of 1,080 | 3 | 8 | 3 |
| Factor 1.1, missed of 1,080 | 0 | 0 | 0 |
| Valid kernels, rejected of 377 | 16 | 0 | 0 |

The valid cases are seeds of those models and of VGG, ResNet-18 and MobileNetV2 variants. All 16 rejections were of MobileNetV2.
A zeroed gradient, a missing border tap in a direct convolution's input gradient, and BatchNorm's variance term scaled by 1.05 or 0 were caught both before and with that commit.

## Cause

The tolerance was the largest change in three pairs of perturbations, up to 20%, whether or not the kernels had crossed a tie.

## Fix

An error above the first pair's tolerance, which is at most 3%, must also vanish at one of the six perturbed steps. The kernels run that step, and must agree with PyTorch's within the first pair's tolerance.
Valid kernels needed at most three such steps. The limit of 20% still applies to the original step, because a perturbation separates exactly equal values.

An error of 2% in one tensor still passed in a quarter of the cases. The perturbation is 20 times the kernels' rounding, so it crosses more ties and its tolerance usually reached the limit.
For a gradient that limit is now 0.4%, and each tensor's error may vanish at another of the six steps. Requiring one step for all tensors was not tried.

| Missed, of the planted factors of 1.02 | ResNet-8 | MobileNetV3 | CRNN | VGG | MobileNetV2 |
|---|---|---|---|---|---|
| With 3%, seeds 1 and 2 | 6 of 58 | 76 of 262 | 0 of 40 | 17 of 44 | 225 of 229 |
| With 0.4%, seed 1 | 0 of 29 | 3 of 131 | 0 of 20 | 0 of 22 | 4 of 113 |

Those seven gradients are at most 6e-4 of the whole one, so their errors are about the allowance for rounding, 1e-5 of it. A factor of 1.005 mostly passes.
None of 192 valid cases (24 seeds of eight models) was rejected, and they needed at most four perturbed steps.

At 64x128 an untrained MobileNetV2 has ties of about 1% in every step, and 1 of 3 seeds was rejected. The mean error of the steps so far may now vanish instead, since ties are independent and a defect is not, and there are up to ten steps.
With the mean, 9 of 517 planted factors of 1.02 were missed. With six steps 1 of 10 seeds was still rejected.

## Test

`test_check_accepts_a_large_tie_only_if_it_vanishes_at_a_neighbor` in `tests/learning/test_model_conditions.py`.
