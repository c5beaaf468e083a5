# One worker's full disk failed a spread job

**Symptom.** The job failed with "No space left on device", although the other machines had room.

**Cause.** The coordinator got only the text of a host's error, and every such error failed the job.

**Fix.** The host says whether a full disk caused it. The attempt ends, and the next replays from the last checkpoint without that worker.
Fencing the machine would have been an unplanned fault, with other digests.

The first fix passed its test and failed on a real full tmpfs: the mock raised `OSError` above the layer that wraps it in a `JobError`.
The mock now fails the write itself.

**Test.** `tests/cluster/test_full_workers.py::test_spread_job_leaves_a_worker_whose_disk_fills`.
