# Errors did not name the damaged file

Found by the [damage matrix](../damage-matrix.md).

| Damage | Symptom | Now |
|---|---|---|
| `contacts.csv`, truncated or with another digit | `verify` reported 1,025 violations of F2, and no cause. | The violation's line names the file. |
| A digest in `run.json` | A resume blamed the input files. | It names `run.json` too. |
| A length in `final-watermark.json` | `history` blamed a log. | It names the watermark too. |
| The header of `metrics.csv`, an empty `scenario.toml`, or a value of `inputs.json` that is not JSON | A traceback | An error names the file. A resume needs no `scenario.toml`. |
| A read error in `versions/` | `[Errno 5] Input/output error`, without a path | It has the path. |

## Cause

These readers trusted a file that parsed, although most of those files have a checksum.

## Fix

The first three compare the files with their checksums once they have found something wrong, so an intact run costs nothing more. A violation stays a violation: excusing it would let an edit of any listed file hide one.

`inputs.json` and `scenario.toml` have no checksum, because the launcher rewrites the first and users may edit the second. A flipped bit that leaves `inputs.json` valid still reads as a changed setting, and refuses the continuation.

## Test

`tests/experiment/test_damaged_records.py`
