# A linked cache of a library was unreadable

## Symptom

With `~/.cache/torch` as a symbolic link to a scratch disk, loading pretrained weights raised `PermissionError`.

## Cause

Landlock judges a link's target, which is not under `~/.cache`.

## Fix

The targets of the links in the cache directory, and in those of PyTorch and Hugging Face, are permitted too.

## Test

`test_cache_of_a_library_may_be_a_link_to_another_disk` in `tests/user_code/test_common_idioms.py`.
