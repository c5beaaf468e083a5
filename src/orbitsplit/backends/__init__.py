"""Where a simulation runs: in one process, in many, or on many machines."""
