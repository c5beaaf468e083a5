"""A worker: it claims jobs in a sweep's log, computes them on its local disk, and stores what they save."""
