"""`sweep --join`: equal commands share one output directory (docs/joining.md)."""
