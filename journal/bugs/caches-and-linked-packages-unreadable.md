# A factory could not read a new cache or a linked package

## Found by

An independent test of the guide on a fresh machine.

## Symptom

The first download of pretrained weights failed, as did one with `HUGGINGFACE_HUB_CACHE`, and the import of a package that uv had linked.

## Cause

Landlock permits only paths that exist, and checks a link's target. The caches' variables were a short list.

## Fix

The caches are created before the process is confined, and a pattern recognizes the libraries' variables. The first link in each installed package gives the tree to permit. Any variable with `CACHE` in its name was rejected as a rule: a user's `FEATURE_CACHE` would become an input that no run records.

## Test

`tests/user_code/test_software_paths.py`.
