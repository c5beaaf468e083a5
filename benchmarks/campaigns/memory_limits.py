"""Runs random jobs and sweeps under a memory limit between half and twice their need.

    python benchmarks/campaigns/memory_limits.py --seeds 0 100 --parallel 3

The need is the peak of a run without a limit. Under the limit, a command must finish with that run's
digests, or be refused with exit status 2. A refused command runs again without a limit, in one
process and on one core, and must then exceed the limit. The kernel may kill no process.
`plan_ratio` is the memory that `plan` states over the need.
Each command gets a new child of this process's memory cgroup, which must be writable.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import subprocess
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import tomli_w
from harness import (
    EXIT_TIMEOUT_S,
    PROGRAM,
    REPOSITORY_DIRECTORY,
    TINY_SCENARIO_PATH,
    Campaign,
    Job,
    create_parser,
    open_campaign,
    print_result,
)

from orbitsplit.records.run import Run

SAMPLE_INTERVAL_S = 0.02
MIB = 1 << 20
FAST_LINKS = {
    "links.relay_uplink_kbit_s": 1e6,
    "links.relay_downlink_kbit_s": 1e6,
    "links.satellite_uplink_kbit_s": 1e7,
    "links.satellite_downlink_kbit_s": 1e7,
    "links.crosslink_kbit_s": 1e8,
}
STATIONS = [
    {"name": "north", "latitude_deg": 38.67, "longitude_deg": -4.16},
    {"name": "south", "latitude_deg": -52.94, "longitude_deg": -70.87},
]


class Measurement(NamedTuple):
    exit_status: int | None
    peak_byte_count: int
    kill_count: int
    digests: dict[str, list[str]]
    log: str


def draw_features(generator: random.Random) -> dict[str, dict[str, Any]]:
    """Return, by name, settings that each enlarge one term of the estimate."""
    draw = generator.randint
    return {
        "relays": {"fleet.regions[0].relay_count": draw(10, 60)},
        "model": {"model.hidden_units": [draw(200, 1000)] * 2},
        "median": {"strategy.aggregation": "median", "model.hidden_units": [draw(200, 700)] * 2},
        "sensors": {"fleet.sensors_per_relay": draw(500, 4000), "mobility.mobile_fraction": 0},
        "clips": {"fleet.sensors_per_relay": 200, "data.clips_per_sensor": draw(200, 2000)},
        "dataset": {
            "data.synthetic.image_shape": [32, 32],
            "data.synthetic.train_clips_per_class": draw(2000, 10_000),
        },
        "classes": {
            "data.synthetic.class_count": draw(100, 400),
            "data.synthetic.test_clips_per_class": 20,
            "data.synthetic.train_clips_per_class": 10,
        },
        "batch": {"training.batch_size": draw(32, 256), "model.conv_channels": [32, 32]},
        "versions": {"stop.max_versions": draw(10, 40)},
        "satellites": {"constellation.satellite_count": 5 * draw(16, 40)},
        "carriers": {
            "ground.stations": STATIONS,
            "links.crosslink_topology": "intra_plane",
            "round.max_staleness_versions": "auto",
        },
        "pytorch": {"model.factory": f"{REPOSITORY_DIRECTORY}/examples/model.py:create_model"},
    }


def create_command(seed: int, directory: Path, scenario_path: Path) -> tuple[list[str], list[str]]:
    """Return the arguments of a random `run` or `sweep`, and the names of its features."""
    generator = random.Random(seed)
    features = draw_features(generator)
    names = generator.sample(sorted(features), generator.randint(1, 2))
    settings: dict[str, Any] = FAST_LINKS | {"seed": seed, "stop.max_versions": 3}
    for name in names:
        settings |= features[name]
    if "pytorch" in names:  # These describe the built-in model.
        settings = {key: value for key, value in settings.items() if "hidden" not in key}
        settings |= {"data.synthetic.image_shape": [32, 32]}
        settings.pop("model.conv_channels", None)
    arguments = ["run", str(scenario_path)]
    if generator.random() < 0.3:
        key = generator.choice(["seed", "data.synthetic.seed"])
        settings.pop(key, None)
        grid = {key: list(range(seed, seed + generator.randint(2, 4)))}
        path = directory / f"sweep-{seed}.toml"
        path.write_text(tomli_w.dumps({"base": str(scenario_path), "grid": grid}))
        arguments = ["sweep", str(path)]
    arguments += [f"--set={key}={format_value(value)}" for key, value in settings.items()]
    if process_limit := generator.choice([None, None, 1, 4, 16]):
        arguments.append(f"--processes={process_limit}")
    if arguments[0] == "sweep" and generator.random() < 0.3:
        arguments.append("--join")
    return arguments, names


def format_value(value: object) -> str:
    if isinstance(value, list):
        return f"[{', '.join(map(format_value, value))}]"
    if isinstance(value, dict):
        return f"{{{', '.join(f'{key} = {format_value(item)}' for key, item in value.items())}}}"
    return repr(value)


class MemoryCgroup:
    """A cgroup in v1, or in a delegated v2 hierarchy."""

    def __init__(self, path: Path, is_v1: bool) -> None:
        self.path, self._is_v1 = path, is_v1

    def set_limit(self, byte_count: int) -> None:
        name = "memory.limit_in_bytes" if self._is_v1 else "memory.max"
        (self.path / name).write_text(str(byte_count))

    def read_used_bytes(self) -> int:
        """Return the usage without the page cache."""
        counters = self._read_counters("memory.stat")
        name = "memory.usage_in_bytes" if self._is_v1 else "memory.current"
        byte_count = int((self.path / name).read_text())
        return byte_count - counters["active_file"] - counters["inactive_file"]

    def count_kills(self) -> int:
        name = "memory.oom_control" if self._is_v1 else "memory.events"
        return self._read_counters(name)["oom_kill"]

    def _read_counters(self, name: str) -> dict[str, int]:
        lines = (self.path / name).read_text().splitlines()
        return {key: int(value) for key, value in map(str.split, lines)}


@contextlib.contextmanager
def create_memory_cgroup(name: str) -> Iterator[MemoryCgroup]:
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    groups = dict(line.split(":", 2)[1:] for line in lines)
    controller = "memory" if "memory" in groups else ""
    parent = Path("/sys/fs/cgroup", controller, groups[controller].lstrip("/"))
    (path := parent / f"campaign-{os.getpid()}-{name}").mkdir()
    try:
        yield MemoryCgroup(path, is_v1=bool(controller))
    finally:
        deadline_s = time.monotonic() + EXIT_TIMEOUT_S
        while (path / "cgroup.procs").read_text() and time.monotonic() < deadline_s:
            time.sleep(SAMPLE_INTERVAL_S)
        path.rmdir()


def measure_command(
    campaign: Campaign,
    name: str,
    arguments: Sequence[str],
    limit_byte_count: int = 0,
    prefix: Sequence[str] = (),
) -> Measurement:
    directory, peak_byte_count = campaign.directory / name, 0
    with create_memory_cgroup(name) as cgroup:
        if limit_byte_count:
            cgroup.set_limit(limit_byte_count)
        enter = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', str(cgroup.path)]
        command = [*enter, *prefix, *PROGRAM, *arguments, f"--output={directory}"]
        job = Job(directory, command, campaign.timeout_s)
        while job.is_running():
            peak_byte_count = max(peak_byte_count, cgroup.read_used_bytes())
            time.sleep(SAMPLE_INTERVAL_S)
        exit_status, kill_count = job.wait_for_exit(), cgroup.count_kills()
    digests = {
        str(path.relative_to(directory)): [manifest["digest"] for manifest in Run(path).manifests]
        for path in (sorted(directory.glob("jobs/*")) or [directory])
    }
    shutil.rmtree(directory, ignore_errors=True)
    return Measurement(exit_status, peak_byte_count, kill_count, digests, job.log_path.read_text())


def read_planned_bytes(arguments: Sequence[str]) -> int:
    options = [word for word in arguments[1:] if word != "--join"]
    plan = json.loads(subprocess.check_output([*PROGRAM, "plan", *options, "--json"]))
    return int((plan.get("concurrent") or plan["costs"])["memory_byte_count"])


def run_case(campaign: Campaign, scenario_path: Path, seed: int) -> dict[str, Any]:
    arguments, feature_names = create_command(seed, campaign.directory, scenario_path)
    reference = measure_command(campaign, f"unlimited-{seed}", arguments)
    if not campaign.expect(reference.exit_status == 0, f"seed {seed}: {reference.log[-2000:]}"):
        return print_result(seed=seed, outcome="invalid")
    details = {
        "command": " ".join(
            word for word in arguments if word.startswith(("run", "sweep", "--pro", "--join"))
        ),
        "plan_ratio": read_planned_bytes(arguments) / reference.peak_byte_count,
    }
    factor = 2 ** random.Random(f"limit {seed}").uniform(-1, 1)
    limit_byte_count = round(factor * reference.peak_byte_count)
    limited = measure_command(campaign, f"limited-{seed}", arguments, limit_byte_count)
    outcome, least_byte_count = "failed", 0
    if limited.kill_count:
        outcome = "killed"
    elif limited.exit_status == 0:
        outcome = "finished" if limited.digests == reference.digests else "other_digests"
    elif limited.exit_status == 2 and "memory" in limited.log:
        one_core = ["taskset", "-c", str(random.choice(list(os.sched_getaffinity(0))))]
        if arguments[0] == "sweep":  # Its jobs can run in turn.
            arguments = [
                "run",
                str(scenario_path),
                *(word for word in arguments[2:] if word != "--join"),
            ]
        least = measure_command(
            campaign, f"least-{seed}", [*arguments, "--processes=1"], 0, one_core
        )
        least_byte_count = least.peak_byte_count
        outcome = "refused" if least_byte_count > limit_byte_count else "wrongly_refused"
    campaign.expect(
        outcome in ("finished", "refused"), f"seed {seed}: {outcome}\n{limited.log[-1000:]}"
    )
    return print_result(
        seed=seed,
        features=feature_names,
        outcome=outcome,
        need_mib=reference.peak_byte_count // MIB,
        limit_mib=limit_byte_count // MIB,
        peak_mib=limited.peak_byte_count // MIB,
        least_mib=least_byte_count // MIB,
        is_restarted="out of memory" in limited.log,
        **details,
    )


def main() -> None:
    parser = create_parser(__doc__, TINY_SCENARIO_PATH)
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 100], metavar=("FIRST", "END"))
    arguments: argparse.Namespace = parser.parse_args()
    with open_campaign(arguments) as campaign:
        run_seed = partial(run_case, campaign, arguments.scenario.absolute())
        results = campaign.map_jobs(run_seed, range(*arguments.seeds))
        ratios = [result["plan_ratio"] for result in results if "plan_ratio" in result]
        outcome_counts = Counter(result["outcome"] for result in results)
        print_result(**outcome_counts, min_plan_ratio=min(ratios), max_plan_ratio=max(ratios))


if __name__ == "__main__":
    main()
