"""Runs tasks on this machine, within its processes, cores and memory."""
