"""Directories that earlier releases wrote for `format-1/scenario.toml`, and their continuation.

Release 5a3c2b2 wrote those in `format-1/`, cdc722c those in `format-2/`, 8374605 those in
`format-3/`, 15c6c52e those in `format-4/`, ce4b07bf those in `format-5/`, and a5a638b3 those in
`format-6/`: `finished`, `interrupted` (at version 2; from format 3
with a checkpoint), `central` (finished) and `sweep` (finished, with the job `seed-1`). `buffers`, `tied` and
`plugins` are the jobs of `migration_study/`, killed while their open round held a contribution and
relays held payloads with and without an outcome. `plan` is a finished job of that directory.
`sentinel-unsent` and `sentinel-acknowledged` were killed at version 0, before and after the first merge.
`migrated` is the preceding format's `buffers`, resumed to version 5.
`panels` is a finished job of `scenarios/onboard.toml` with solar panels and small batteries.
"""

import json
import shutil
import tomllib
from pathlib import Path

import tomli_w

from orbitsplit import run_job, run_sweep

SCENARIO_PATH = Path(__file__).parent / "format-1" / "scenario.toml"
OPTIONS = {"process_limit": 1, "report": False}


def unpack_directory(format_version, name, directory):
    archive_path = Path(__file__).parent / f"format-{format_version}" / f"{name}.tar.xz"
    shutil.unpack_archive(archive_path, directory, filter="data")
    return directory


def resume_run(directory, overrides=(), scenario_path=SCENARIO_PATH, **options):
    return run_job(scenario_path, directory, overrides=overrides, resume=True, **OPTIONS, **options)


def resume_sweep(directory, overrides=(), tables="[grid]\nseed = [1]\n"):
    path = directory.with_suffix(".toml")
    path.write_text(f'base = "{SCENARIO_PATH}"\n{tables}')
    return run_sweep(path, directory, overrides=overrides, **OPTIONS)


def relabel_run(directory, format_version, revision=2):
    """Make this release's run look like one of format 3 or 4. Its versions must follow their formulas."""
    info = json.loads((directory / "run.json").read_text())
    (directory / "run.json").write_text(json.dumps(info | {"format_version": format_version}))
    settings = tomllib.loads((directory / "scenario.toml").read_text())
    for key in ("strict_inputs", "reader_format", "learning_format"):
        del settings["runtime"][key]
    for phase in (settings, *settings["before_fork"]):
        phase["strategy"]["revision"] = revision
    (directory / "scenario.toml").write_text(tomli_w.dumps(settings))
    for name in ("kept-defaults.json", "checksums.sha256"):
        (directory / name).unlink(missing_ok=True)


def read_file_states(directory, pattern="**/*"):
    """Return each file's content and inode. A rewrite of the same content changes the inode."""
    return {
        str(path.relative_to(directory)): (path.read_bytes(), path.stat().st_ino)
        for path in directory.glob(pattern)
        if path.is_file()
    }
