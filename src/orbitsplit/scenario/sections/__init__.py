"""The schema of a scenario, one module per group of TOML tables."""
