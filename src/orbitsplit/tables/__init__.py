"""CSV files: typed input and result tables."""
