# A migrated run's earlier part was judged by the current format

Found by an independent test of upgrades.

## Symptom

- A fork of a migrated run had false violations of P2, and claimed the current formulas for all its versions.
- A format 4 job on a split constellation, killed in its drain and resumed, violated F2: "links/ records no stored payload".

## Cause

A fork from a checkpoint has its source's records, but got a fresh `run.json`. A migration added `core_mode`, so the verdict expected carriers from time 0.

## Fix

The fork's request carries the source's `run.json`, and the fork inherits its boundaries if it starts from a checkpoint.
A migration that adds carriers marks the earlier deadlines as not checked, and stored payloads are expected only of later versions.

## Test

`test_fork_from_a_checkpoint_has_its_sources_history_of_formats` and `test_part_without_carriers_is_not_judged_by_their_rules` in `tests/experiment/test_kept_inputs.py`
