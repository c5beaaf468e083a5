"""The baseline: federated averaging of a scenario's model on a plain pool of PyTorch processes.

    python benchmarks/pool_baseline.py benchmarks/scenarios/lab.toml --rounds 5

Each relay trains the unsplit model on the concatenated batches of its selected sensors, with the
scenario's optimiser, clipping, augmentation and loss. There are no links, replicas, files or
evaluations. A line for each distinct workload of a sweep has the clips per second of its median
round, after one warm-up round. The last line has those of all jobs, each to `stop.max_versions`.
"""

import argparse
import gc
import itertools
import multiprocessing
import os
import statistics
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
import torch
from common import SCENARIO_DIRECTORY, add_setting_options
from pool_workload import Workload

from orbitsplit import InputError, Scenario, load_sweep
from orbitsplit.scenario.sweep import SweepJob

# glibc otherwise returns each batch's tensors to the kernel, which costs a third of the throughput.
TUNED_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "MALLOC_TRIM_THRESHOLD_": str(2**30),
    "MALLOC_MMAP_THRESHOLD_": str(2**25),
}
MAX_CONCURRENT_JOB_COUNT = 2  # With more relays in a round, fewer workers wait for its last one.
MIN_PARALLEL_SUM_LENGTH = 1 << 22


class SharedWeights:
    """Each concurrent job's weights, and each worker's weighted sum of its relays' for that job."""

    def __init__(self, weights: torch.Tensor, job_count: int, worker_count: int) -> None:
        self.bases = weights.repeat(job_count, 1).share_memory_()
        self.sums = torch.zeros(worker_count, *self.bases.shape).share_memory_()


# Workers inherit the first two by `fork`.
_workload: Workload
_shared: SharedWeights
_worker_index = 0


def start_worker(indices: "multiprocessing.SimpleQueue[int]", cores: list[int]) -> None:
    global _worker_index
    _worker_index = indices.get()
    os.sched_setaffinity(0, {cores[_worker_index % len(cores)]})


def train_relay(task: tuple[int, int, int]) -> int:
    """Add a (job, relay, round index)'s weights to this worker's sum, and return their factor."""
    job, relay, round_index = task
    _workload.set_weights(_shared.bases[job])
    clip_count = _workload.train_relay(relay, round_index, job)
    _workload.add_weights(_shared.sums[_worker_index, job], clip_count)
    return clip_count


def average_weights(part: slice, clip_counts: np.ndarray) -> None:
    sums = _shared.sums[..., part]
    _shared.bases[:, part] = sums.sum(0) / torch.from_numpy(clip_counts)[:, None]
    sums.zero_()


def run_rounds(
    workload: Workload, worker_count: int, round_count: int, job_count: int = 1
) -> list[float]:
    """Train `job_count` copies of `workload.model`, and return each round's clips per second."""
    global _workload, _shared
    weights, relays, rates = workload.get_weights(), range(len(workload.relay_sensors)), []
    worker_count = min(worker_count, job_count * len(relays))
    _workload, _shared = workload, SharedWeights(weights, job_count, worker_count)
    context = multiprocessing.get_context("fork")
    indices: multiprocessing.SimpleQueue[int] = context.SimpleQueue()
    for index in range(worker_count):
        indices.put(index)
    length = -(-len(weights) // worker_count)
    parts = [slice(start, start + length) for start in range(0, len(weights), length)]
    gc.freeze()
    with context.Pool(
        worker_count, start_worker, (indices, sorted(os.sched_getaffinity(0)))
    ) as pool:
        for round_index in range(round_count):
            start_s = time.perf_counter()
            tasks = itertools.product(range(job_count), relays, [round_index])
            clip_counts = np.reshape(pool.map(train_relay, tasks, 1), (job_count, -1)).sum(1)
            if _shared.sums.numel() < MIN_PARALLEL_SUM_LENGTH:
                average_weights(slice(None), clip_counts)
            else:
                pool.starmap(average_weights, [(part, clip_counts) for part in parts], 1)
            rates.append(clip_counts.sum() / (time.perf_counter() - start_s))
    gc.unfreeze()
    workload.set_weights(_shared.bases[0])
    return rates


def describe_workload(scenario: Scenario) -> bytes:
    """Return the settings that decide the pool's speed."""
    model = msgspec.structs.replace(scenario.model, cut=1)
    training = msgspec.structs.replace(scenario.training, learning_rate=1.0)
    return msgspec.json.encode([model, training, scenario.data, scenario.fleet])


def measure_jobs(jobs: list[SweepJob], worker_count: int, round_count: int) -> tuple[int, float]:
    """Return the clips of `jobs`, which have one workload, and their clips per second."""
    workload = Workload(jobs[0].scenario)
    layout = workload.select_layout()
    job_count = min(len(jobs), MAX_CONCURRENT_JOB_COUNT)
    rates = run_rounds(workload, worker_count, 1 + round_count, job_count)[1:]
    print(
        f"job={jobs[0].name} job_count={len(jobs)} layout={layout} min_clips_per_s={min(rates):.0f} "
        f"max_clips_per_s={max(rates):.0f} median_clips_per_s={statistics.median(rates):.0f}",
        flush=True,
    )
    version_count = sum(job.scenario.stop.max_versions for job in jobs)
    return version_count * workload.count_round_clips(), statistics.median(rates)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, nargs="?", default=SCENARIO_DIRECTORY / "lab.toml")
    add_setting_options(parser)
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--rounds", type=int, default=5, help="timed rounds of each workload")
    arguments = parser.parse_args()
    if not TUNED_ENVIRONMENT.items() <= os.environ.items():  # glibc reads them at start-up
        os.execve(sys.executable, [sys.executable, *sys.argv], os.environ | TUNED_ENVIRONMENT)
    groups: dict[bytes, list[SweepJob]] = {}
    try:
        for job in load_sweep(arguments.scenario, arguments.settings).jobs:
            groups.setdefault(describe_workload(job.scenario), []).append(job)
        results = [
            measure_jobs(jobs, arguments.workers, arguments.rounds) for jobs in groups.values()
        ]
    except InputError as error:
        parser.error(str(error))
    clip_count, time_s = (
        sum(count for count, _ in results),
        sum(count / rate for count, rate in results),
    )
    print(f"training_time_s={time_s:.1f} clips_per_s={clip_count / time_s:.0f}")


if __name__ == "__main__":
    main()
