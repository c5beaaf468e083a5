# Valid named cuts failed in models that draw from Python's generators

Found by an independent test of users' models.

**Symptom.** With a random shift in `forward`, a model with a TorchScript layer failed with `AttributeError`. One that collects its layers' outputs, as wav2vec2 does, was refused at cuts that `plan` listed.

**Cause.** Such models have their Python variables compared at the cut. That code read `forward` from TorchScript's class, whose descriptor raises. And the relay omits the front's layers with their hooks, so its list of outputs was shorter than the sensor's.

**Fix.** `forward` is read statically. If the variables differ in a trial, the relay calls the front's own code and hooks on placeholders, and omits only standard layers. Its list then has placeholders, whose use fails the job.
With `transformers` 5.27, 28 of a small wav2vec2's 28 listed cuts now work instead of 20. A tensor that a layer only stores, under a name that other code loads, is accepted in the same way.
Ignoring the missing entries was rejected: `outputs[0]` in a rare branch would silently be another layer's output.

**Test.** `test_collected_outputs_do_not_cross`, `test_collected_output_that_a_rare_branch_uses_ends_the_job` and `test_torchscript_layer_trains_beside_a_python_draw` in `tests/learning/test_named_cuts.py`.
