"""Has the idle machines of a sweep compute rounds for its remaining jobs."""
