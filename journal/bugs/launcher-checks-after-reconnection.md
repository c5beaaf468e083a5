# The launcher kept or dropped the wrong facts about a cluster

**Found by** a review of the cluster's launcher.

**Symptom.** A scheduler with another version was accepted if it was silent at first, or had restarted. A worker that restarted at its address never got a job again that it had lost. A programming error in a clean-up call was ignored.

**Cause.** The version was checked once, and a loss was recorded by address. `Future.exception` returns an error that `Future.result` had raised.

**Fix.** Each connection's scheduler is checked before its workers are listed. A loss belongs to the worker's profile, which a new probe replaces. After a second loss the job avoids that machine at any address: without that, an independent test had a job fail on a worker that died at each start, beside a healthy one. A clean-up's unexpected error is raised, after the connections are closed. The caller now also tells `close` whether it was interrupted, and no error of a closing Dask client ends the command.

The first version asked a former connection's futures for their errors, which failed every sweep that had reconnected. An independent test found that; the mocks could not.

**Cost.** One call for each connection.

**Test.** `tests/cluster/test_workers.py` and `tests/cluster/test_paused_scheduler.py`.
