"""Scenario files, command-line options and memory measurement shared by the benchmarks."""

import argparse
import contextlib
import json
from pathlib import Path

import psutil

SCENARIO_DIRECTORY = Path(__file__).resolve().parent / "scenarios"
PSS_INTERVAL_S = 2.0  # reading a PSS walks the process's page tables


def format_data_setting(path: str) -> str:
    """Return the override that selects the data set `path`."""
    return f"data.path={json.dumps(str(Path(path).resolve()), ensure_ascii=False)}"


def add_setting_options(parser: argparse.ArgumentParser) -> None:
    """Add `--set` and `--data`, which both append an override to `settings`."""
    parser.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument(
        "--data",
        dest="settings",
        action="append",
        type=format_data_setting,
        metavar="FILE.npz",
        help="default: the scenario's data set",
    )


def measure_pss(pid: int) -> int:
    """Return the proportional set size of process `pid` and its descendants, in bytes."""
    byte_count = 0
    with contextlib.suppress(psutil.Error):
        root = psutil.Process(pid)
        for process in (root, *root.children(recursive=True)):
            with contextlib.suppress(psutil.Error):
                byte_count += process.memory_full_info().pss
    return byte_count
