"""Data sets, synthetic calls, audio import and partitions."""
