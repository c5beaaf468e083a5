# A value from `tolist`, `numpy` or a mask's size crossed a cut unnoticed

Found by an independent test of users' models.

**Symptom.** `forward` chose a gain in a rare branch before a named cut and undid it afterwards. The job finished with a change that was 48% off. A frozen front with such a branch through `numpy` was cached.

**Cause.** The halves compare their Python variables only if the trace has seen a read of a value, and it knew only operators such as `item`. `tolist` and `numpy` call no operator, and `len(x[mask])` reads a shape.
The sensor also compared with a second random draw, while the relay made a third. So the relay could take a rare branch alone.

**Fix.** `value_reads.py` follows the tensors that depend on the clips, the weights or a generator, and reports each method that reaches their memory and each operator with a dynamic shape. The trace and the cache of a frozen front use it.
Both halves now compare their variables with one reference pass from a constant seed, so equal results imply that they agree with each other.

**Cost.** A model that reads values and draws before the cut makes two more passes on placeholders up to the cut in each of the relay's steps. A frozen front that converts its clips to NumPy is no longer cached. Other models only get two more passes before the job.

**Test.** `test_shape_that_depends_on_the_clips_ends_the_job` and `test_each_rare_draw_of_either_half_is_noticed` in `tests/learning/test_named_cuts.py`, and `test_only_a_function_of_the_clip_is_cached` in `test_activation_cache.py`.
