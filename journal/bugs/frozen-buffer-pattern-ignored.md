# `model.frozen` ignored a pattern that matched buffers

Found by an independent test of fine-tuning.

**Symptom.** With `frozen = ["bn1.*"]`, the running statistics of `bn1` still changed.

**Cause.** Only a matched submodule was kept in evaluation mode. A matched buffer that changed was silently averaged.

**Fix.** A layer stays in evaluation mode if both running statistics, or all its tensors, are matched. Any other matched buffer that the checks see change is refused. A stored job keeps its former payload.

**Test.** `test_frozen_statistics_are_constant_while_the_scale_trains` and the two tests after it in `tests/learning/test_fine_tuning.py`.
