"""Constellations propagated with SGP4, and the intervals in which nodes see each other."""
