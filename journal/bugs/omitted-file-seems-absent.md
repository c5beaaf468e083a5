# A file outside the snapshot seemed absent

## Symptom

A project had `configs/`, `src/` and `weights/`. Its model loaded `ROOT / "weights" / "front.pt"` if that existed. Release 15c6c52e used the weights, and the [snapshot](../snapshot.md) trained from scratch, with exit status 0.
An optional import from `Path.home() / "lab"` took its fallback in the same way, and a search for the project's root by `pyproject.toml` failed.

## Cause

Neither an audit hook nor inotify reports `stat`, and the workspace had no entry at that path. The import system ignores a directory that Landlock does not let it list.

## Fix

Each existing entry that string literals name, from any ancestor of the code, gets a placeholder. The test then succeeds, and the read fails the job. A write over such a placeholder is an artifact.
The search for added `sys.path` entries joins the strings of a path expression, and an import of a module that only Landlock hides fails the job.

A path from a configuration file, an environment variable or a template such as `f"seed_{seed}.pt"` still seemed absent. The words of small text files and of the environment now count as literals, and a template matches a directory's entries.
Absolute words are left out: they need no placeholder, and one under the shell's directory made imports list it.

A wrapper of `os.stat` [covers a name that no text spells](../untracked-inputs.md), such as a hash.
A symbolic link's access time shows a lookup through it, but not its name, and not on a `noatime` mount.

## Test

`test_omitted_file_does_not_seem_absent` and `test_optional_module_does_not_seem_absent` in `tests/user_code/test_common_idioms.py`.
