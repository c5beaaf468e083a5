"""Time a sweep or one job on each Dask cluster in turn, and print a JSON line for each run.

    python benchmarks/cluster_benchmark.py sweep sweep.toml tcp://head:8701 tcp://head:8716
    python benchmarks/cluster_benchmark.py job tenfold.toml local tcp://head:8708 --set stop.max_versions=4

The address `local` means this machine, without Dask. A sweep's seeds are replaced by
`--seeds-per-machine` for each worker, so that every cluster is equally full. All times are seconds
since the call of `run_sweep` or `run_job`. The versions' times are those of their files, so they
need the root on this machine (`runtime.span_machines = "always"`). To test a machine's fault, inject
it during a job with `--verify`, and compare the digests and times with those of a job without it.
"""

import argparse
import hashlib
import json
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

import distributed
import msgspec
import tomli_w
from common import add_setting_options

import orbitsplit
from orbitsplit.learning.memory import disable_thread_arenas

CHECKER_PATH = Path(__file__).parents[1] / "checker/check_promises.py"


def count_machines(address):
    if address is None:
        return 1
    with distributed.Client(address, set_as_default=False) as client:
        return len(client.nthreads())


def measure_sweep(arguments, address, directory):
    table = tomllib.loads(arguments.path.read_text())
    table["base"] = str(arguments.path.absolute().parent / table["base"])
    seed_count = arguments.seeds_per_machine * count_machines(address)
    seeds = range(arguments.first_seed, arguments.first_seed + seed_count)
    table["grid"] = {"seed": list(seeds)} | {
        key: values for key, values in table["grid"].items() if key != "seed"
    }
    (directory / "sweep.toml").write_text(tomli_w.dumps(table))
    end_times_s = {}

    def record_progress(jobs):
        for job in jobs:
            if job.state == "ended":
                end_times_s.setdefault(job.name, time.monotonic() - started_s)

    started_s, started_unix_s = time.monotonic(), time.time()
    result = orbitsplit.run_sweep(
        directory / "sweep.toml",
        directory / "output",
        overrides=arguments.settings,
        process_limit=arguments.processes,
        cluster=address,
        progress_callback=record_progress,
    )
    wall_time_s = time.monotonic() - started_s
    # The launcher writes this file last before it starts a job, and many start between callbacks.
    paths = [job.directory / "scenario.toml" for job in result.jobs]
    start_times_s = [path.stat().st_mtime - started_unix_s for path in paths]
    clip_count = sum(row.get("trained_clip_count", 0) for row in result.rows)
    return {
        "job_count": len(result.jobs),
        "reached_target_count": sum(row["reached_target"] for row in result.rows),
        "restart_count": sum(len(job.restart_reasons) for job in result.jobs),
        "verified": result.verdict.passed,
        "clip_count": clip_count,
        "clips_per_s": round(clip_count / wall_time_s),
        "first_start_s": min(start_times_s),
        "last_start_s": max(start_times_s),
        "last_end_s": max(end_times_s.values()),
        "wall_time_s": wall_time_s,
        "job_wall_time_sum_s": sum(row.get("wall_time_s", 0) for row in result.rows),
        "job_cpu_time_sum_s": sum(row.get("cpu_time_s", 0) for row in result.rows),
    }


def measure_job(arguments, address, directory):
    started_s, started_unix_s = time.monotonic(), time.time()
    result = orbitsplit.run_job(
        arguments.path,
        directory / "output",
        overrides=[*arguments.settings, *(["record.payloads=true"] if arguments.check else [])],
        process_limit=arguments.processes,
        verify=False,
        report=False,
        cluster=address,
    )
    wall_time_s = time.monotonic() - started_s
    paths = sorted(result.path.glob("versions/*.json"))
    keys = ("status", "reason", "final_digest", "lost_machine_count", "round_counts")
    keys += ("speculated_round_count", "checkpoint_count", "checkpoint_time_s")
    row = {key: result.summary.get(key) for key in keys} | {
        "unplanned_fault_count": len(result.summary.get("unplanned_faults", ())),
        "cold_start_count": result.summary.get("cold_start_count"),
        "started_unix_s": started_unix_s,
        "version_times_s": [round(path.stat().st_mtime - started_unix_s, 2) for path in paths],
        "wall_time_s": wall_time_s,
    }
    if arguments.verify or arguments.check:
        row |= verify_job(result)
    if arguments.check:
        command = [sys.executable, CHECKER_PATH, "--run", result.path]
        row["checked"] = subprocess.run(command, stdout=sys.stderr).returncode == 0
    return row


def verify_job(run):
    # A log of sensors interleaves the rows of several relays' rounds in any order.
    digest = hashlib.sha256(b"".join(sorted(map(msgspec.msgpack.encode, run.read_history()))))
    return {
        "history_digest": digest.hexdigest(),
        "verified": orbitsplit.verify_run(run.path).passed,
    }


def main():
    disable_thread_arenas()  # as the command does
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("kind", choices=("sweep", "job"))
    parser.add_argument("path", type=Path, help="the sweep or the scenario")
    parser.add_argument("addresses", nargs="+", metavar="address")
    add_setting_options(parser)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--seeds-per-machine", type=int, default=2)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--verify", action="store_true", help="verify a job, and hash its history")
    parser.add_argument(
        "--check", action="store_true", help="also record its payloads for the independent checker"
    )
    arguments = parser.parse_args()
    measure_run = measure_sweep if arguments.kind == "sweep" else measure_job
    for name in arguments.addresses * arguments.repeats:
        address, directory = None if name == "local" else name, Path(tempfile.mkdtemp())
        try:
            row = {"address": name, "machine_count": count_machines(address)}
            row |= measure_run(arguments, address, directory)
        finally:
            shutil.rmtree(directory)
        rounded = {key: round(value, 1) for key, value in row.items() if isinstance(value, float)}
        print(json.dumps(row | rounded), flush=True)


if __name__ == "__main__":
    main()
