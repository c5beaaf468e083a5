"""The sweep that the random schedules of faults run, and its comparison with an undisturbed one."""

import contextlib
import csv
import hashlib
import io
import json
import os
import random
import signal
import subprocess
import tomllib
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import tomli_w
from harness import Campaign, Job

import orbitsplit
from orbitsplit.records.checksums import RecordChecker
from orbitsplit.records.export import write_history

JOB_COUNT, VERSION_COUNT, SHORT_VERSION_COUNT = 4, 12, 3
STRATEGY = """
import json
from pathlib import Path
from typing import Any


class ScaledAverage:
    def create_state(self, parameters):
        return {}

    def update_parameters(self, parameters, mean_change, state, summary):
        rate = float(Path("rate.txt").read_text())
        Path(f"version-{summary.version}.txt").touch()
        return {name: parameters[name] + rate * mean_change[name] for name in parameters}, {}
"""
# No checksum can tell damage to these from what the user's code or the launcher has written.
UNDAMAGED_NAMES = {"artifacts", "manifest.json", "inputs.jsonl", "attempt.json"}

Results = dict[str, dict[str, object]]


def write_sweep(directory: Path, scenario_path: Path, has_files: bool) -> Path:
    """With `has_files`, the jobs read a data file and an input, and write an artifact for each version."""
    directory.mkdir(exist_ok=True)
    table = {"base": str(scenario_path.absolute()), "stop": {}}
    if has_files:
        table = tomllib.loads(scenario_path.read_text())
        labels = np.arange(160) % 4
        generator = np.random.default_rng(0)
        images = generator.normal(size=(4, 12, 12))[labels] + generator.normal(size=(160, 12, 12))
        arrays = {"images": images.astype(np.float32), "labels": labels}
        splits = {f"{split}_{name}": arrays[name] for name in arrays for split in ("train", "test")}
        np.savez(directory / "data.npz", **splits)  # type: ignore[arg-type]
        (directory / "strategy.py").write_text(STRATEGY)
        (directory / "rate.txt").write_text("0.9")
        table["data"] = {"path": "data.npz"} | table["data"]
        table["data"].pop("synthetic")
        table["strategy"] = {"factory": "strategy.py:ScaledAverage"}
    table["stop"]["max_versions"] = VERSION_COUNT
    table["grid"] = {"seed": list(range(1, JOB_COUNT + 1))}
    (path := directory / "sweep.toml").write_text(tomli_w.dumps(table))
    return path


def run_undisturbed_sweeps(campaign: Campaign, scenario_path: Path, has_files: bool) -> Results:
    """Write `study`, and the sweeps `undisturbed` and `short`. Return the former's results."""
    path = write_sweep(campaign.directory / "study", scenario_path, has_files)
    for name, count in (("undisturbed", VERSION_COUNT), ("short", SHORT_VERSION_COUNT)):
        directory, settings = campaign.directory / name, [f"stop.max_versions={count}"]
        command = campaign.format_command(directory, settings, (), "sweep", path)
        subprocess.run(command, check=True, capture_output=True)
    return describe_results(campaign.directory / "undisturbed")


def describe_results(directory: Path) -> Results:
    """Return, by job, what no fault may change. An attempt may repeat an earlier one's artifacts."""
    results: Results = {}
    for path in sorted(directory.glob("jobs/*")):
        run, stream = orbitsplit.load_run(path), io.StringIO()
        write_history(run, stream, False, None, False, False)
        stream.write(repr([*run.read_link_rows(), *run.read_events()]))
        results[path.name] = {
            "digests": [manifest["digest"] for manifest in run.manifests],
            "logs": hashlib.sha256(stream.getvalue().encode()).hexdigest(),
            "metrics": (path / "metrics.csv").read_bytes(),
            "snapshot": {item.read_bytes() for item in path.glob("snapshot/files/*")},
            "artifacts": {item.name for item in path.glob("artifacts/*/*/version-*.txt")},
            "damaged files": RecordChecker(path).list_defects(),
        }
    return results


def list_sweep_defects(directory: Path, expected: Results) -> list[str]:
    defects = []
    with (directory / "results.csv").open(newline="") as stream:
        rows = {row["job"]: row for row in csv.DictReader(stream)}
    for name, result in expected.items():
        cells = [rows[name].get(key) for key in ("status", "verified", "final_digest")]
        if cells != ["finished", "true", result["digests"][VERSION_COUNT]]:  # type: ignore[index]
            defects.append(f"results.csv has {cells} for {name}: {rows[name].get('reason')}")
    actual = describe_results(directory) if not defects else expected
    for name in actual.keys() | expected.keys():
        first, second = actual.get(name, {}), expected.get(name, {})
        if keys := [key for key in first | second if first.get(key) != second.get(key)]:
            defects.append(f"{name} differs from an undisturbed sweep's in its {keys}")
    if not all(orbitsplit.verify_run(path).passed for path in directory.glob("jobs/*")):
        defects.append("a job has a violation")
    if (state := orbitsplit.read_status(directory)["state"]) != "finished":
        defects.append(f"its status is {state}")
    return defects


def signal_processes(job: Job, number: signal.Signals) -> None:
    """Signal the command and all of its descendants."""
    with contextlib.suppress(psutil.NoSuchProcess):
        parent = psutil.Process(job.process.pid) if job.process.poll() is None else None
        for process in (parent, *parent.children(recursive=True)) if parent else ():
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)


def damage_file(generator: random.Random, directory: Path) -> str:
    """Flip a bit of a file of a running job, or truncate or delete it. Return what it has done.

    Each of the directory's entries is as likely, however many files it has.
    """
    with contextlib.suppress(OSError, IndexError, ValueError):  # It is empty, or has just gone.
        path = directory
        while path.is_dir():
            names = sorted(set(os.listdir(path)) - UNDAMAGED_NAMES)
            path /= generator.choice([name for name in names if not name.startswith(".")])
        offset = generator.randrange(path.stat().st_size)
        with path.open("r+b", buffering=0) as stream:
            match kind := generator.choice(("flip", "flip", "truncate", "delete")):
                case "flip":
                    value = os.pread(stream.fileno(), 1, offset)[0] ^ 1 << generator.randrange(8)
                    os.pwrite(stream.fileno(), bytes([value]), offset)
                case "truncate":
                    stream.truncate(offset)
                case "delete":
                    path.unlink()
        return f"{kind} {path.relative_to(directory.parent)} at {offset}"
    return ""


def read_log_entries(store_directory: Path) -> list[dict[str, Any]]:
    """A commit has two lines, each with a checksum and a copy of its content."""
    lines = (
        path.read_text().splitlines()[0] for path in sorted(store_directory.glob("log/[0-9]*"))
    )
    return [entry for line in lines for entry in json.loads(line.partition(" ")[2])["entries"]]
