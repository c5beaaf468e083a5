"""The aggregator: the open round, its close, replies and the archive."""
