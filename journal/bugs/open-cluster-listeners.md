# The documented cluster commands were open to the network

## Found by

The independent test of durability.

## Symptom

The manual's commands used `tcp://`, so anyone could run code on the workers. Even with TLS, Dask served the cluster's
details over plain HTTP on all interfaces.

## Cause

`--no-dashboard` does not disable Dask's HTTP server, and nothing does.

## Fix

The manual creates a certificate and uses TLS, also for Slurm. It binds the HTTP server to the loopback interface and removes its routes.
The changed Slurm example was run with a stand-in for `sbatch`, not on Slurm.

## Test

`test_documented_commands_serve_only_tls` in `tests/cluster/test_access.py` executes the page's commands in a network namespace.
