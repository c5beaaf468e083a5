"""One job: its coordinator, its evaluator, its directory and every way to continue it."""
