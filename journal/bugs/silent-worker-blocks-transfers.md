# One silent worker blocked the transfers from all workers

**Found by** an independent test of Dask sweeps.

**Symptom.** A worker was paused while the launcher fetched five batches from it. No checkpoint, status or result of any job arrived any more, and its own jobs did not continue elsewhere.

**Cause.** `Future.result` merges the keys of all waiting threads into one request, and allows five requests at a time. Nothing cancelled one, and a paused worker's kernel answers keepalives.

**Fix.** `SchedulerConnection.fetch_result` asks the one worker directly, and cancels the request when the caller stops waiting. Probes use it too. It saves a round trip to the scheduler for each call; the gain was not measured.

**Test.** `tests/cluster/test_transfers.py::test_a_paused_worker_blocks_no_transfer_from_another`
