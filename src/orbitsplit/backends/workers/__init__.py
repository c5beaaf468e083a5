"""The pool of processes that computes rounds as futures. See journal/round-futures.md."""
