# Folds, dated directories and containers became species

## Found by

An independent test of the changes to the readers.

## Symptom

`audio/fold1/*.wav` gave the folds as classes, and `2026-05-01_north/owl/` the dates. `recordings/north/` beside `owl/` and `wren/` replaced both species. `violet cuckoo` was split beside `little bronze cuckoo`.

## Cause

A group was recognised only above another level, a date only as a whole name, and any single container with subdirectories held the species. Three words were proof of codes.

## Fix

Numbered groups are never species. A parent with a date in its name is refused, as is a container without more subdirectories than siblings. Three words that begin with an adjective are a name.

## Test

`tests/data/test_label_layouts.py`.
