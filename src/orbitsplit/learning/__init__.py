"""Split training, the fixed-point merge and the merge strategies."""
