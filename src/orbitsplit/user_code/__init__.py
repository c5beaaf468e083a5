"""Loads and runs the code that a scenario names as a factory, with the files that it reads."""
