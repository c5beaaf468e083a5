# `recover` returned a version that was never committed

Found by an independent test of recovery.

## Symptom

A partition stopped a commit at one replica, and the job was killed. `recover` exited with 0 and that version. The resumed job committed another under its number.

## Cause

It trusted the highest record on any one disk.

## Fix

A version needs [proof of its commit](../valid-copies.md). One without goes to `unconfirmed/`, and the command says so.

## Test

`tests/verify/test_recovered_chain.py`
