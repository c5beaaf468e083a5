"""The deterministic simulation: clock, cells, link model and scenario faults."""
