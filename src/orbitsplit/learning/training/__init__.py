"""Local training: the steps of a relay and its sensors, and the central baseline."""
