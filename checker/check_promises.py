"""Check every promise from the records of an ended run, through the public CLI and files."""

import argparse
import csv
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from pathlib import Path

import carriers
import sensor_types
from inclusion import check_inclusion_waits
from promise_checks import CHECKS, compute_digest
from sensors import fill_unlogged_periods, is_own_log
from spans import join_adjacent
from timeliness import (
    check_commit_gaps,
    check_delivery,
    check_open_rounds,
    get_stop_s,
    list_passes_s,
)

COMMAND = [sys.executable, "-m", "orbitsplit"]
# The value of "auto" without carriers, which run.json can omit before format 6.
CONNECTED_AUTO_STALENESS = 4
LOCAL_KBIT_S = 1e8  # between a satellite and its relay on board
DEADLINE_CHECKS = (
    check_commit_gaps,
    check_open_rounds,
    carriers.check_commit_gaps,
    carriers.check_outcomes,
    carriers.check_trainings,
)
CARRIED_CHECKS = {  # They replace the others in a job with carriers.
    check_commit_gaps: carriers.check_commit_gaps,
    check_delivery: carriers.check_delivery,
    check_inclusion_waits: carriers.check_inclusion_waits,
}


def run_command(*arguments, check=True):
    command = [*COMMAND, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=300, check=check).stdout


def read_rate_steps(path):
    """Return each link's rows [start_s, end_s, kbit_s]. Adjacent rows of one rate are joined."""
    steps, rows = {}, csv.DictReader(path.read_text().splitlines())
    for row in sorted(rows, key=lambda row: float(row["start_s"])):
        span = [float(row[key]) for key in ("start_s", "end_s", "kbit_s")]
        spans = steps.setdefault((row["source"], row["destination"]), [])
        if spans and spans[-1][1] >= span[0] and spans[-1][2] == span[2]:
            spans[-1][1] = max(spans[-1][1], span[1])
        else:
            spans.append(span)
    return steps


def join_passes(steps):
    """Return each link's spans. Adjacent rows are one span, with their lowest rate."""
    return {link: join_adjacent(spans) for link, spans in steps.items()}


def export_history(directory, *options):
    return list(map(json.loads, run_command("history", directory, *options).splitlines()))


def group_by_event(rows):
    groups = defaultdict(list)
    for row in rows:
        groups[row["event"]].append(row)
    return groups


class RunRecords:
    """The public records of one run directory."""

    def __init__(self, directory):
        self.directory, self.counts = directory, Counter()
        self.scenario = tomllib.loads((directory / "scenario.toml").read_text())
        self.summary = json.loads((directory / "summary.json").read_text())
        self.manifests = [
            json.loads(path.read_text()) for path in sorted(directory.glob("versions/*.json"))
        ]
        self.entries = [
            (item["version"], entry) for item in self.manifests for entry in item["contributions"]
        ]
        self.history, self.links = export_history(directory), export_history(directory, "--links")
        self.events = group_by_event(self.history)
        self.fleet_events = group_by_event(export_history(directory, "--fleet"))
        self.sensor_events = group_by_event(export_history(directory, "--availability"))
        if not is_own_log(self):  # Any delay that it could have explained is then `partial`.
            self.sensor_events["sensors_available"] = []
        self.info = json.loads((directory / "run.json").read_text())
        self.scenario["links"].setdefault("slot_ms", min(self.info.get("slot_ms", 500), 500))
        self.is_onboard = self.scenario["fleet"].get("relay_site") == "satellite"
        if self.is_onboard:  # docs/reference/satellite-clients.md
            links = self.scenario["links"]
            links["satellite_uplink_kbit_s"] = links["satellite_downlink_kbit_s"] = LOCAL_KBIT_S
            links["impairments"] += [
                {"tier": tier, "loss_fraction": 0, "latency_s": 0} for tier in ("sensor", "relay")
            ]
        if self.scenario["round"]["max_staleness_versions"] == "auto":
            limit = self.info.get("max_staleness_versions", CONNECTED_AUTO_STALENESS)
            self.scenario["round"]["max_staleness_versions"] = limit
        self.window_s = self.summary["pass_window_s"]
        core_mode = self.info.get("core_mode", "connected")
        self.has_carriers = core_mode != "connected"
        # The five servers of a ground core are the replicas and holders.
        tier, count = (
            ("server", 5) if core_mode == "ground" else ("satellite", self.info["satellite_count"])
        )
        self.satellites = [f"{tier}-{index}" for index in range(count)]
        self.relays = [f"relay-{index}" for index in range(self.info["relay_count"])]
        self.exempt_periods = []  # of faults beyond the promises that only a test knows
        self.rate_steps = read_rate_steps(directory / "contacts.csv")
        self.contacts = join_passes(self.rate_steps)
        self.crosslinks = {
            link: spans
            for link, spans in self.contacts.items()
            if all(name.startswith(tier) for name in link)
        }

    @cached_property
    def metrics(self):
        return list(csv.DictReader((self.directory / "metrics.csv").read_text().splitlines()))

    def get_strategy(self, version):
        return self.get_settings(version)["strategy"]

    def get_settings(self, version):
        """Return the tables that produced `version`, which a fork may have replaced."""
        forks = self.scenario.get("before_fork", [])
        return next((fork for fork in forks if version <= fork["version"]), self.scenario)

    def get_commit_times(self):
        """Return, by version, when any client first saw it."""
        times_s = {}
        for row in self.events["version_adopted"]:
            times_s[row["version"]] = min(row["time_s"], times_s.get(row["version"], math.inf))
        return times_s

    def read_planned_passes_s(self):
        """Return the durations of the passes that define W.

        Those of orbits are the whole ones in the first four hours, or in the first that have any.
        A plan that needs a file is not exported again, because that file may have changed.
        """
        counts = self.info.get("planned_pass_counts")
        keys = [*self.scenario["fleet"], *self.scenario["constellation"], *self.scenario["links"]]
        if counts and any(key.endswith(("path", "factory")) for key in keys):
            return list(map(float, Counter(counts).elements()))
        with tempfile.TemporaryDirectory() as temporary:
            path = Path(temporary, "plan.csv")
            run_command("export-contacts", self.directory / "scenario.toml", "--output", path)
            contacts = join_passes(read_rate_steps(path))
        if self.scenario["constellation"]["kind"] != "contact_plan":
            for hour_count in range(4, 24):
                early = {
                    link: [span for span in spans if 0 < span[0] < 3600 * hour_count]
                    for link, spans in contacts.items()
                }
                if passes_s := list_passes_s(early, self.is_onboard):
                    return passes_s
        return list_passes_s(contacts, self.is_onboard)

    def recover_versions(self, satellite_groups):
        """Return, for each group, the versions that `recover` rebuilds from its disks alone."""
        with ThreadPoolExecutor(min(8, os.cpu_count())) as executor:
            return list(executor.map(self.recover_from_disks, satellite_groups))

    @cached_property
    def durable_frozen_part(self):
        """Return the frozen and local tensors, which only five disks have, if three copies agree."""
        paths = (self.directory / "nodes" / name / "frozen.bin" for name in self.satellites)
        copies = Counter(path.read_bytes() for path in paths if path.exists())
        return next((content for content, count in copies.items() if count >= 3), None)

    def recover_from_disks(self, satellites):
        with tempfile.TemporaryDirectory() as temporary:
            copy, output = Path(temporary, "run"), Path(temporary, "recovered")
            (copy / "nodes").mkdir(parents=True)
            for name in ("scenario.toml", "run.json"):
                shutil.copy(self.directory / name, copy)
            for name in satellites:
                shutil.copytree(self.directory / "nodes" / name, copy / "nodes" / name)
            if self.durable_frozen_part and satellites:
                (copy / "nodes" / satellites[0] / "frozen.bin").write_bytes(
                    self.durable_frozen_part
                )
            run_command("recover", copy, "--output", output, check=False)
            found = {path.name: compute_digest(path) for path in output.glob("*.*")}
        return {
            number
            for number in range(len(self.manifests))
            if all(
                found.get(name, "") == compute_digest(self.directory / "versions" / name)
                for name in (f"{number:06d}.json", f"{number:06d}.safetensors")
            )
        }


def list_checks(run):
    checks = [*CHECKS, *(sensor_types.CHECKS if "sensor_types" in run.info else ())]
    if not run.has_carriers:
        return checks
    added = [carriers.check_outcomes, carriers.check_trainings, carriers.check_resources]
    added.append(carriers.check_left_out_relays)
    return [CARRIED_CHECKS.get(check, check) for check in checks] + added


def run_check(check, run):
    """Return the result and its messages. `partial` marks delays outside the availability log."""
    if check in DEADLINE_CHECKS and not run.scenario["round"].get("commit_deadline", True):
        return "skipped", ["round.commit_deadline = false turned it off"]
    if violations := list(check(run)):
        return "FAIL", violations
    reads_log = check in (check_commit_gaps, check_inclusion_waits)
    filled = fill_unlogged_periods(run, get_stop_s(run)) if reads_log else None
    delays = [f"if the sensors were usable: {text}" for text in check(filled)] if filled else []
    return "partial" if delays else "pass", delays


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--run", type=Path, metavar="DIRECTORY", required=True)
    directory, failed = parser.parse_args().run, False
    if not (directory / "summary.json").exists() or not (directory / "payloads").exists():
        parser.error(f"--run {directory} is not an ended run with record.payloads = true")
    run = RunRecords(directory)
    optimizers = {run.get_strategy(item["version"])["optimizer"] for item in run.manifests}
    if not optimizers <= {"adaptive", "fedmuon", "fedavg"}:
        parser.error(
            'only strategy.optimizer = "adaptive", "fedmuon" or "fedavg" can be recomputed'
        )
    for check in list_checks(run):
        run.counts.clear()
        result, violations = run_check(check, run)
        failed |= result == "FAIL"
        print(result, check.__doc__)
        print("    ", ", ".join(f"{key}: {value}" for key, value in run.counts.items()))
        for message in violations[:5]:
            print("     -", message)
        if len(violations) > 5:
            print(f"     - and {len(violations) - 5} more")
    print(f"{'Violation' if failed else 'No violation'} in {directory}")
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
