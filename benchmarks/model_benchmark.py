"""Times lab jobs with other models, alternately with a plain PyTorch pool on the same cores.

    python benchmarks/model_benchmark.py ../shared/scenarios/lab.toml --cases strided wide

The job is a complete `orbitsplit run`. Its rate is the clips in versions 2 and later, over the wall
time since version 1. The pool trains the same model on as many clips, and nothing else: it has
merged batches, channels-last tensors, one thread a worker and tuned glibc thresholds.
"""

import argparse
import concurrent.futures
import csv
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import torch
from run_benchmark import MEMORY_INTERVAL_S, PEER_ENVIRONMENT, measure_pss
from torch import nn
from torch.nn.utils import parameters_to_vector

from orbitsplit.data.datasets import load_dataset
from orbitsplit.fleet.relays import build_relays
from orbitsplit.learning.architecture import draw_initial_tensors, list_children
from orbitsplit.learning.torch_model import create_builtin_module, create_user_module
from orbitsplit.scenario import Scenario, load_scenario

FACTORY_SETTING = f"model.factory={Path(__file__).resolve().parent / 'user_models.py'}:create_"
CASE_SETTINGS = {
    "lab": [],
    "narrow": ["model.conv_channels=[8,16]"],
    "wide": ["model.conv_channels=[32,64,64]"],
    "odd": ["model.conv_channels=[12,20,36]"],
    "hidden": ["model.conv_channels=[16,32,32]", "model.hidden_units=[64,32]"],
    "cut-2": ["model.cut=2"],
    "cut-3": ["model.cut=3"],
    "batch-4": ["training.batch_size=4"],
    "batch-16": ["training.batch_size=16"],
    "28x28": [],
    "64x48": [],
    "plain": [f"{FACTORY_SETTING}plain_model"],
    "batch-norm": [f"{FACTORY_SETTING}batch_norm_model"],
    "strided": [f"{FACTORY_SETTING}strided_model"],
    "residual": [f"{FACTORY_SETTING}residual_model"],
    "perceptron": [f"{FACTORY_SETTING}perceptron"],
}
CASE_IMAGE_SHAPES = {"28x28": (28, 28), "64x48": (64, 48)}
CHUNKS_PER_WORKER = 4
MIN_POOL_DURATION_S = 5.0


class PoolTrainer:
    """Trains one task for each relay. Forked workers inherit `PoolTrainer.instance`."""

    instance: "PoolTrainer"

    def __init__(self, scenario: Scenario) -> None:
        dataset, settings, training = load_dataset(scenario), scenario.model, scenario.training
        shapes = (dataset.input_shape, dataset.class_count)
        if settings.factory:
            model = create_user_module(settings.factory, *shapes, scenario.seed)
        else:
            children = list_children(settings, *shapes)
            model = create_builtin_module(children, draw_initial_tensors(children, settings, 0))
        self.model = model
        self._images = torch.from_numpy(dataset.train_images.transpose(0, 2, 3, 1).copy())
        self._labels = torch.from_numpy(dataset.train_labels.copy())
        self._optimizer = torch.optim.SGD(model.parameters(), training.learning_rate)
        self.task_shape = (
            training.steps_per_round,
            training.sensors_per_round * training.batch_size,
        )

    def train_task(self, base: torch.Tensor, seed: int) -> torch.Tensor:
        """Return the parameters after one relay's steps from `base`."""
        torch.nn.utils.vector_to_parameters(base.clone(), self.model.parameters())
        generator = torch.Generator().manual_seed(seed)
        for indices in torch.randint(len(self._labels), self.task_shape, generator=generator):
            logits = self.model(self._images.index_select(0, indices).permute(0, 3, 1, 2))
            self._optimizer.zero_grad()
            nn.functional.cross_entropy(logits, self._labels[indices]).backward()
            self._optimizer.step()
        return parameters_to_vector(self.model.parameters()).detach()


def train_chunk(base: np.ndarray, seeds: range) -> np.ndarray:
    total = torch.zeros(len(base))
    for seed in seeds:
        total += PoolTrainer.instance.train_task(torch.from_numpy(base), seed)
    return total.numpy()


def time_pool(scenario_path: Path, settings: list[str]) -> float:
    """Return the pool's clips per second in its median round, after a partial warm-up round."""
    scenario = load_scenario(scenario_path, settings)
    trainer = PoolTrainer.instance = PoolTrainer(scenario)
    relay_count, worker_count = build_relays(scenario).count, len(os.sched_getaffinity(0))
    chunk_count = CHUNKS_PER_WORKER * worker_count
    base = parameters_to_vector(trainer.model.parameters()).detach().numpy()
    durations_s: list[float] = []
    with multiprocessing.get_context("fork").Pool(worker_count) as pool:
        pool.starmap(train_chunk, [(base, range(1))] * chunk_count, chunksize=1)
        while sum(durations_s) < MIN_POOL_DURATION_S:
            started_s, first_seed = time.monotonic(), len(durations_s) * relay_count
            seeds = range(first_seed, first_seed + relay_count)
            chunks = [(base, seeds[index::chunk_count]) for index in range(chunk_count)]
            base = sum(pool.starmap(train_chunk, chunks, chunksize=1)) / relay_count
            durations_s.append(time.monotonic() - started_s)
    return relay_count * np.prod(trainer.task_shape) / statistics.median(durations_s)


def run_pool(scenario_path: Path, settings: list[str]) -> float:
    """Call `time_pool` in a new interpreter, because glibc reads its variables at start-up."""
    os.environ.update(PEER_ENVIRONMENT)
    context = multiprocessing.get_context("spawn")
    with concurrent.futures.ProcessPoolExecutor(1, context) as executor:
        return executor.submit(time_pool, scenario_path, settings).result()


def run_job(scenario_path: Path, settings: list[str], version_count: int) -> tuple[float, int]:
    """Return a job's steady clips per second, and its peak total PSS in bytes."""
    settings = [*settings, "stop.target_macro_recall=0", f"stop.max_versions={version_count}"]
    with tempfile.TemporaryDirectory() as directory:
        output = Path(directory) / "run"
        command = [sys.executable, "-m", "orbitsplit", "run", scenario_path, "--output", output]
        command += [f"--set={setting}" for setting in settings]
        peak_byte_count = 0
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as job:
            while job.poll() is None:
                try:
                    job.wait(MEMORY_INTERVAL_S)
                except subprocess.TimeoutExpired:
                    peak_byte_count = max(peak_byte_count, measure_pss(job.pid))
        if job.returncode != 0:
            sys.exit(f"the job with {settings} ended with exit status {job.returncode}")
        with (output / "metrics.csv").open() as stream:
            rows = list(csv.DictReader(stream))[2 : version_count + 1]
        first_s, last_s = (
            (output / f"versions/{version:06d}.json").stat().st_mtime
            for version in (1, version_count)
        )
    return sum(int(row["clip_count"]) for row in rows) / (last_s - first_s), peak_byte_count


def write_resampled_data(source: Path, shape: tuple[int, int], target: Path) -> None:
    """Write the data set `source` with its images resampled to `shape`, by nearest neighbour."""
    arrays = dict(np.load(source))
    for name in ("train_images", "test_images"):
        for axis, size in zip((-2, -1), shape, strict=True):
            indices = np.arange(size) * arrays[name].shape[axis] // size
            arrays[name] = arrays[name].take(indices, axis)
    np.savez(target, **arrays)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--cases", nargs="+", choices=CASE_SETTINGS, default=list(CASE_SETTINGS))
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--versions", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--no-pool", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        for case in arguments.cases * arguments.repeats:
            settings = CASE_SETTINGS[case] + arguments.set
            if case in CASE_IMAGE_SHAPES:
                data_path = Path(directory) / f"{case}.npz"
                source = load_scenario(arguments.scenario).data.path
                write_resampled_data(Path(source), CASE_IMAGE_SHAPES[case], data_path)
                settings.append(f"data.path={data_path}")
            job_rate, byte_count = run_job(arguments.scenario, settings, arguments.versions)
            line = (
                f"case={case} peak_pss_gib={byte_count / 2**30:.2f} job_clips_per_s={job_rate:.0f}"
            )
            if not arguments.no_pool:
                pool_rate = run_pool(arguments.scenario, settings)
                line += f" pool_clips_per_s={pool_rate:.0f} ratio={job_rate / pool_rate:.2f}"
            print(line, flush=True)


if __name__ == "__main__":
    main()
