"""Launching jobs and sweeps, and presenting their results."""
