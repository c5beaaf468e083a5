# Counterexamples got their species' label

## Symptom

Recordings in BirdNET's `-SPECIES/` were imported as that species.

## Cause

Names are compared without separators, and a leading minus counted as one.

## Fix

`data/label_text.py` reads a label before spellings are unified. A leading minus denies a call. If the same bytes are also under another species, that copy is kept. See [labels](../labels.md).

## Test

`tests/data/test_label_layouts.py`
