# A file outside the snapshot seemed absent

## Symptom

A project had `configs/`, `src/` and `weights/`. Its model loaded `ROOT / "weights" / "front.pt"` if that existed. Release 15c6c52e used the weights, and the [snapshot](../snapshot.md) trained from scratch, with exit status 0.
An optional import from `Path.home() / "lab"` took its fallback in the same way, and a search for the project's root by `pyproject.toml` failed.

## Cause

Neither an audit hook nor inotify reports `stat`, and the workspace had no entry at that path. The import system ignores a directory that Landlock does not let it list.

## Fix

Each existing entry that string literals name, from any ancestor of the code, gets a placeholder. The test then succeeds, and the read fails the job. A write over such a placeholder is an artifact.
The search for added `sys.path` entries joins the strings of a path expression, and an import of a module that only Landlock hides fails the job.

A wrapper of `os.stat` would also cover names that come from data, but the design has no wrappers. That case is a known issue.

## Test

`test_omitted_file_does_not_seem_absent` and `test_optional_module_does_not_seem_absent` in `tests/user_code/test_common_idioms.py`.
