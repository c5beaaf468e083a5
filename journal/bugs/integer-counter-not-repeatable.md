# A model with an integer counter gave other bits in a sweep, a resume and a fork

## Found by

An independent test of users' models.

## Symptom

With `self.step_count += 1` on an int64 buffer, a sweep's job differed from the same job alone, with exit status 0. Every replay failed, and every fork was refused.

## Cause

The start-up check recorded its plans before it knew which buffers get a remainder, and the job kept those plans. A task that took the findings from the cache recorded with the remainder, which no plan can update, so its half ran in PyTorch.

## Fix

Those buffers are chosen first. The division is proposed, compared with PyTorch and run with the same ones, so the layers around the counter keep their kernels.

## Cost

Such a model gets other digests, in their last bits. The speed was not measured.

## Test

`tests/plugins/test_counter_buffers.py`.
