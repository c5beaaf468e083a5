"""Caches and logs that the user's code first writes after the trial round."""

import sqlite3
import subprocess
import sys

import pytest
from tests.cluster.loopback import wait_until
from tests.experiment.studies import (
    MODEL_SETTINGS,
    STRATEGY_SETTINGS,
    format_model,
    format_strategy,
    get_merge_result,
    list_artifacts,
    run_study,
    write_study,
)

import orbitsplit

HEADER = """
import os, sqlite3, subprocess, uuid
import numpy as np
DIRECTORY = Path(__file__).parent

def read_cache(version, save, load):
    if not (path := DIRECTORY / f"cache-{version}.npy").exists():
        save(path, 1 / (version + 1))
    return float(load(path))

def save_array(path, value):
    np.save(temporary_path := DIRECTORY / f"{uuid.uuid4()}.npy", value)
    temporary_path.replace(path)

def read_former_value(version, save, load):
    save(DIRECTORY / f"value-{version}", 1)
    return float(load(DIRECTORY / f"value-{version - 1}")) if version > 1 else 1

def save_in_shell(path, value):
    subprocess.run(f"echo {value} > {path}", shell=True, check=True)

def extend_history(version):
    if version > 1:
        text = (DIRECTORY / "history.txt").read_text()
        (DIRECTORY / "history.txt").write_text(f"{text} {version}")
    return 1

def append_in_place(version):
    if version > 1:
        with open(DIRECTORY / "history.txt", "r+") as stream:
            stream.read()
            stream.write("x")
    return 1

def insert_row(version, database=None):
    if version > 1:
        with database or sqlite3.connect(DIRECTORY / "log.db", timeout=600) as connection:
            connection.execute("insert into versions values (?)", (version,))
    return 1
"""
DATABASE = "DATABASE = sqlite3.connect(DIRECTORY / 'log.db', timeout=600)\n"
# The end of the header, and the expression of the strategy's gain
WRITERS = {
    "cache": ("", "read_cache(summary.version, save_array, np.load)"),
    "torch_save": (
        "import torch",
        "read_former_value(summary.version, lambda f, x: torch.save(x, f), torch.load)",
    ),
    "shell": ("", "read_former_value(summary.version, save_in_shell, Path.read_text)"),
    "history": ("", "extend_history(summary.version)"),
    "in_place": ("", "append_in_place(summary.version)"),
    "database": ("", "insert_row(summary.version)"),
    "mapped_array": (
        "TIMES = np.memmap(DIRECTORY / 'times.bin', float, 'r+')",
        "[TIMES.fill(uuid.uuid4().time_low), 1][1]",
    ),
    "mapped_view": (
        "TIMES = np.memmap(DIRECTORY / 'times.bin')",
        "(summary.version > 2 and TIMES[2:].__setitem__(0, summary.version) or 1)",
    ),
    "converted_mapping": (
        "TIMES = np.asarray(np.memmap(DIRECTORY / 'times.bin'))",
        "(summary.version > 2 and TIMES.fill(summary.version) or 1)",
    ),
    "raw_mapping": (
        "import mmap\nTIMES = mmap.mmap(os.open(DIRECTORY / 'times.bin', os.O_RDWR), 0)",
        "(summary.version > 2 and TIMES.__setitem__(0, summary.version) or 1)",
    ),
    "open_database": (DATABASE, "insert_row(summary.version, DATABASE)"),
    "write_ahead_log": (
        f"{DATABASE}DATABASE.execute('pragma journal_mode = wal')",
        "insert_row(summary.version + 1, DATABASE)",
    ),
}


def write_writing_study(directory, kind):
    header, gain = WRITERS[kind]
    files = {
        "strategy.py": format_strategy(HEADER + header, gain=gain),
        "history.txt": "",
        "times.bin": "01234567",
        "sweep.toml": 'base = "scenario.toml"\ngrid.seed = [1, 2]',
    }
    write_study(directory, STRATEGY_SETTINGS, files)
    sqlite3.connect(directory / "log.db").execute("create table versions (version)")
    return directory


@pytest.mark.parametrize("kind", WRITERS)
def test_late_write_neither_stops_a_job_nor_its_extension(tmp_path, kind):
    study = write_writing_study(tmp_path, kind)
    for version_count in (5, 6):
        overrides = {"stop.max_versions": version_count}
        run = run_study(study, process_limit=4, resume=version_count > 5, overrides=overrides)
        assert run.summary["status"] == "finished", run.summary["reason"]
        assert get_merge_result(orbitsplit.verify_run(run)) == "kept"


@pytest.mark.parametrize("kind", ["cache", "history", "open_database"])
def test_jobs_of_a_sweep_write_the_same_file(tmp_path, kind):
    study = write_writing_study(tmp_path, kind)
    orbitsplit.run_sweep(study / "sweep.toml", study / "out", process_limit=1, report=False)
    for seed in (1, 2):
        summary = orbitsplit.load_run(study / f"out/jobs/seed-{seed}").summary
        assert summary["status"] == "finished", summary["reason"]


def test_layer_logs_to_a_mapped_array(tmp_path):
    header = """
        COUNTS = np.memmap(Path(__file__).with_name("counts.bin"), np.int64)

        def count_pass():
            COUNTS[0] += 1
            return 1
        """
    files = {"model.py": format_model(header, "1", "count_pass()"), "counts.bin": "\0" * 8}
    run = run_study(write_study(tmp_path, MODEL_SETTINGS, files), process_limit=3)
    assert run.summary["status"] == "finished", run.summary["reason"]
    assert any(list_artifacts(run, "counts.bin")[0].read_bytes())


def test_concurrent_commands_write_the_same_cache(tmp_path):
    header = """
import time

def wait_for_cache(version):
    gain = read_cache(version, save_array, np.load)
    if version == 2 and os.getenv("GATE"):
        os.makedirs(Path(os.environ["GATE"], "waiting"), exist_ok=True)
        while not Path(os.environ["GATE"], "released").exists():
            time.sleep(0.05)
    return gain
"""
    files = {"strategy.py": format_strategy(HEADER + header, "wait_for_cache(summary.version)")}
    study = write_study(tmp_path, STRATEGY_SETTINGS, files)
    command = ["env", f"GATE={study}", sys.executable, "-m", "orbitsplit", "run", "scenario.toml"]
    options = ["--output=delayed", "--processes=1", "--set=stop.max_versions=3"]
    with subprocess.Popen(command + options, cwd=study) as process:
        try:
            wait_until((study / "waiting").exists)
            run_study(study, overrides={"stop.max_versions": 3})
        finally:
            (study / "released").mkdir()
    assert process.returncode == 0
