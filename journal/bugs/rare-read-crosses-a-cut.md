# A value from `tolist`, `numpy` or a mask's size crossed a cut unnoticed

Found by an independent test of users' models.

**Symptom.** `forward` chose a gain in a rare branch before a named cut and undid it afterwards. The job finished with a change that was 48% off. A frozen front with such a branch through `numpy` was cached.

**Cause.** The halves compare their Python variables only if the trace has seen a read of a value, and it knew only operators such as `item`. `tolist` and `numpy` call no operator, and `len(x[mask])` reads a shape.
The sensor also compared with a second random draw, while the relay made a third. So the relay could take a rare branch alone.

**Fix.** `value_reads.py` follows the tensors that depend on the clips, the weights or a generator, and reports each method that reaches their memory and each operator with a dynamic shape. The trace and the cache of a frozen front use it.
Both halves now compare their variables with one reference pass from a constant seed, so equal results imply that they agree with each other.

**Cost.** A model that reads values and draws before the cut makes two more passes on placeholders up to the cut in each of the relay's steps. For a wav2vec2 of width 16, averaged over its valid cuts, the relay's forward pass of 16 clips went from 5.8 and 6.0 ms to 19.9 and 20.8 ms, and the sensor's from 9.8 and 10.1 to 14.8 and 15.2 (CPU time, on a busy machine). The later figures include eight cuts that were refused before. A job's version 2 kept its SHA-256. A ViT without draws took 6 and 1.5 to 1.9 ms in both. A frozen front that converts its clips to NumPy is no longer cached. Other models only get two more passes before the job.

**Test.** `test_shape_that_depends_on_the_clips_ends_the_job` and `test_each_rare_draw_of_either_half_is_noticed` in `tests/learning/test_named_cuts.py`, and `test_only_a_function_of_the_clip_is_cached` in `test_activation_cache.py`.
