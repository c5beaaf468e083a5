"""The replicated record: writes, elections, membership and succession."""
