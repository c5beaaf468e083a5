# Workers deleted results that no launcher had

**Symptom.** Jobs that ended while their launcher was cut off or killed were computed again.

**Cause.** A worker deleted a result as it sent it, and a session's directory when Dask cancelled the session.

**Fix.** [Ended attempts are retained](../retained-results.md) until a launcher has synced the job.

**Test.** `tests/cluster/test_retained_attempts.py`.
