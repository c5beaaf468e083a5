"""Deterministic simulation testing: the real protocol in one process, under seeded faults."""
