"""Formats of the files in a run directory."""
