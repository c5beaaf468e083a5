# The launcher could stay disconnected after a scheduler's restart

**Found by** an independent test of restarts of a TLS cluster.

**Symptom.** The scheduler and the workers were back, but the launcher waited for `runtime.cluster_timeout_s`, a day. It happened once with a plain restart, and always behind a port forwarder.

**Cause.** If a listener closes a connection before the TLS handshake, Tornado raises `ValueError`. That ends Dask's reconnection with the status "connecting", and the launcher waited while that status lasted.

**Fix.** The launcher replaces a client whose task has ended, and repeats a connection after that error. The collector no longer closes an abandoned client, which could deadlock the next one's start. The fix reads a private attribute of Dask's client.

**Test.** `tests/cluster/test_paused_scheduler.py::test_connection_is_replaced_if_dask_stops_reconnecting`
