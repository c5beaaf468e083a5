"""Schedules the jobs of a sweep, or a single job, on one machine or several."""
