"""Sweeps whose workers have only a store: `sweep --store` submits the jobs, and `worker` computes them."""
