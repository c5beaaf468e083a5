# A copied model ran on several threads, and its forked workers hung

**How it showed.** `test_open_rounds_of_a_pytorch_model_are_computed_again` hung at its first round. The workers and the evaluator waited in
`gomp_team_barrier_wait_end`, under MKL's `sgemm`.

**Cause.** `torch_model.py` limited PyTorch to one thread when it was imported. A coordinator that receives a pickled model never imports it.
Its first recording started OpenMP's threads, which its children then lacked. The launcher's `OMP_NUM_THREADS` hid this from ordinary jobs, and pickling the plans
hid it from that test again. The first guess, NNPACK's thread pool, was wrong.

**Fix.** `torch_stage.py` sets the limit, since every stage that calls PyTorch imports it.

**Test.** `test_a_process_that_only_unpickles_a_model_computes_on_one_thread` in `tests/learning/test_static_graphs.py`.
