"""Split training between a relay and its sensors."""
