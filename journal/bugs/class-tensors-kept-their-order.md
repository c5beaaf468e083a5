# Only the last per-class layer of initial weights was reordered

Found by an independent test of fine-tuning.

**Symptom.** With the classes in another order, a model with an attention head had a recall of 0.56 instead of 1. A head behind a gate of zero and per-class counts kept their order too. A version that was copied out of its run was loaded by index.

**Cause.** The search for per-class tensors probed untrained weights with a tolerance of 1%, and only rows.

**Fix.** See [class axes](../class-axes.md).

**Test.** `test_outputs_of_a_users_model_follow_the_names`, `test_every_per_class_tensor_follows_other_classes` and `test_copied_version_needs_its_class_names` in `tests/learning/test_initial_weights.py`.
