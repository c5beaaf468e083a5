"""The log that orders a sweep's decisions, and the heartbeats of its workers. Both are in a `Store`."""
