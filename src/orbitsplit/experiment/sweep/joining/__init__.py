"""`sweep --join`: equal commands share one output directory (docs/reference/joining.md)."""
