"""One job: its coordinator, evaluator and result files."""
