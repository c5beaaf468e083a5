# The Slurm recipe's pools were unreachable on Debian

Found by an independent test of joined sweeps.

## Symptom

With `--host "$(hostname)"`, idle commands computed no round, and said nothing.

## Cause

Debian's `/etc/hosts` maps the machine's name to 127.0.1.1.

## Fix

Such a name stands for the machine's only other IPv4 address. With several, the command warns and lists them: a guess could open a listener on a public network, and a refusal would stop a sweep that needs no pool.

## Test

`test_host_name_with_a_loopback_address` in `tests/cluster/test_joined_pools.py`
