"""Turns a stored job of an earlier format into one of the current format, when it is first continued.

The launcher converts its `settings`. The job's coordinator, which has the model, converts its
`disks` and records the `boundary`. Each step is idempotent, so a kill only repeats it.
"""
