"""Times lab jobs with other models, alternately with a plain PyTorch pool on the same cores.

    python benchmarks/model_benchmark.py benchmarks/scenarios/lab.toml --cases strided wide

The job is a complete `orbitsplit run`. Its rate is the clips in versions 2 and later, over the wall
time since version 1. Its whole rate is all clips over the command's wall time. The pool is pool_baseline.py,
of which only the steady rate counts. `start_s` ends when the model is checked, and `end_s` begins at the last version.
"""

import argparse
import csv
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from common import SCENARIO_DIRECTORY, add_setting_options
from run_benchmark import measure_command, run_pool

from orbitsplit.data.datasets import load_dataset
from orbitsplit.records.file_digests import TIME_STAMP_RESOLUTION_NS
from orbitsplit.scenario import Scenario, load_scenario

FACTORY_SETTING = f"model.factory={Path(__file__).resolve().parent / 'user_models.py'}:create_"
LAB_RATES_KBIT_S = {
    "relay_uplink": 256,
    "relay_downlink": 1000,
    "satellite_uplink": 768,
    "satellite_downlink": 2000,
    "crosslink": 10000,
}


def list_link_settings(factor: int) -> list[str]:
    """Return the links for a model `factor` times the size of the lab's."""
    return [f"links.{name}_kbit_s={rate * factor}" for name, rate in LAB_RATES_KBIT_S.items()]


ALGORITHM_KEY = "training.algorithm_factory"
EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[1] / "examples"
FAST_LINK_SETTINGS = ["links.sensor_kbit_s=4000", *list_link_settings(10)]
SCAFFOLD_SETTINGS = [
    "training.learning_rate=0.01",
    "strategy.optimizer=fedavg",
    "strategy.learning_rate=1.0",
    "strategy.weighting=equal",
    *list_link_settings(2),
]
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
    "mixup": [
        f"{ALGORITHM_KEY}={EXAMPLE_DIRECTORY / 'mixup.py'}:Mixup",
        "training.algorithm_arguments.alpha=0.2",
    ],
    "masking": [f"{ALGORITHM_KEY}={SCENARIO_DIRECTORY / 'masking.py'}:Masking"],
    "scaffold": [
        f"{ALGORITHM_KEY}={EXAMPLE_DIRECTORY / 'scaffold.py'}:Scaffold",
        *SCAFFOLD_SETTINGS,
    ],
    "plain": [f"{FACTORY_SETTING}plain_model"],
    "batch-norm": [f"{FACTORY_SETTING}batch_norm_model"],
    "strided": [f"{FACTORY_SETTING}strided_model"],
    "residual": [f"{FACTORY_SETTING}residual_model"],
    "perceptron": [f"{FACTORY_SETTING}perceptron"],
    "mixed-pooling": [f"{FACTORY_SETTING}mixed_pooling_model"],
    "inverted": [f"{FACTORY_SETTING}inverted_residual_model"],
    "inverted-64x128": [f"{FACTORY_SETTING}inverted_residual_model", "links.sensor_kbit_s=800"],
    "gated": [f"{FACTORY_SETTING}gated_model"],
    "attention": [f"{FACTORY_SETTING}attention_model"],
    "event": [f"{FACTORY_SETTING}event_model"],
    "dense": [f"{FACTORY_SETTING}dense_model", *FAST_LINK_SETTINGS],
    "tagging": [f"{FACTORY_SETTING}tagging_model", *FAST_LINK_SETTINGS],
    "time-delay": [f"{FACTORY_SETTING}time_delay_model", *FAST_LINK_SETTINGS],
    "mixer": [f"{FACTORY_SETTING}mixer_model", *FAST_LINK_SETTINGS],
    "separable": [f"{FACTORY_SETTING}separable_model", *FAST_LINK_SETTINGS],
    "squeeze": [f"{FACTORY_SETTING}squeeze_model", *FAST_LINK_SETTINGS],
    "heavy": [f"model.factory={SCENARIO_DIRECTORY / 'heavy_model.py'}:create_model"],
    "recurrent": [f"{FACTORY_SETTING}recurrent_model"],
    "lstm": [f"{FACTORY_SETTING}lstm_model", *FAST_LINK_SETTINGS],
    "large": [f"{FACTORY_SETTING}large_model", *list_link_settings(45)],
    "resnet-18": [f"{FACTORY_SETTING}resnet_model", *list_link_settings(200)],
    "frozen-mobilenet": [
        f"model.factory={SCENARIO_DIRECTORY / 'field_models.py'}:create_frozen",
        *FAST_LINK_SETTINGS,
    ],
    "frozen": [f"{FACTORY_SETTING}frozen_resnet_model"],
}
CASE_IMAGE_SHAPES = {"28x28": (28, 28), "64x48": (64, 48), "inverted-64x128": (64, 128)}
POOL_ROUND_COUNT = 2


def run_job(
    scenario_path: Path, settings: list[str], version_count: int, samples_pss: bool
) -> dict[str, float]:
    """Return a job's figures. The CPU time is that of all cores that this process may use."""
    settings = [*settings, "stop.target_macro_recall=0", f"stop.max_versions={version_count}"]
    with tempfile.TemporaryDirectory() as directory:
        output = Path(directory) / "run"
        command = [
            sys.executable,
            "-m",
            "orbitsplit",
            "run",
            str(scenario_path),
            f"--output={output}",
        ]
        command += [f"--set={setting}" for setting in settings]
        start_s = time.time()
        status, usage = measure_command(command, Path(directory) / "log", samples_pss)
        wall_time_s = time.time() - start_s
        if status != 0:
            log_text = (Path(directory) / "log").read_text()[-500:]
            sys.exit(f"{log_text}\nthe job with {settings} ended with exit status {status}")
        with (output / "metrics.csv").open() as stream:
            rows = list(csv.DictReader(stream))[1 : version_count + 1]
        names = ["run.json", *(f"versions/{number:06d}.json" for number in (1, version_count))]
        checked_s, first_s, last_s = ((output / name).stat().st_mtime - start_s for name in names)
    counts = [int(row["clip_count"]) for row in rows]
    cpu_times_s = usage.get_cpu_times(-1)
    return {
        "wall_s": wall_time_s,
        "start_s": checked_s,
        "version_1_s": first_s - checked_s,
        "end_s": wall_time_s - last_s,
        "cpu_s": cpu_times_s["user"] + cpu_times_s["kernel"],
        "job_clips_per_s": round(sum(counts[1:]) / (last_s - first_s)),
        "whole_clips_per_s": round(sum(counts) / wall_time_s),
    } | ({"peak_pss_gib": usage.peak_pss_byte_count / 2**30} if samples_pss else {})


def write_resampled_data(scenario: Scenario, shape: tuple[int, int], target: Path) -> None:
    """Write the data set of `scenario` with its images resampled to `shape`, by nearest neighbour."""
    dataset = load_dataset(scenario)
    arrays = {"train_labels": dataset.train_labels, "test_labels": dataset.test_labels}
    for name in ("train_images", "test_images"):
        arrays[name] = getattr(dataset, name)
        for axis, size in zip((-2, -1), shape, strict=True):
            indices = np.arange(size) * arrays[name].shape[axis] // size
            arrays[name] = arrays[name].take(indices, axis)
    np.savez(target, **arrays)
    time.sleep(TIME_STAMP_RESOLUTION_NS / 1e9)  # A job hashes a newer file at each use.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--cases", nargs="+", choices=CASE_SETTINGS, default=list(CASE_SETTINGS))
    add_setting_options(parser)
    parser.add_argument("--versions", type=int, default=4)
    parser.add_argument("--shape", type=int, nargs=2, help="resample the clips to this size")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--no-pool", action="store_true")
    parser.add_argument("--pss", action="store_true", help="sample the memory, which costs time")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        for case in arguments.cases * arguments.repeats:
            settings = CASE_SETTINGS[case] + arguments.settings
            if shape := arguments.shape or CASE_IMAGE_SHAPES.get(case):
                data_path = Path(directory) / "resampled.npz"
                scenario = load_scenario(arguments.scenario, settings)
                write_resampled_data(scenario, shape, data_path)
                settings.append(f"data.path={data_path}")
            figures = run_job(arguments.scenario, settings, arguments.versions, arguments.pss)
            if not (arguments.no_pool or case == "scaffold"):  # The pool keeps no state.
                options = [f"--set={setting}" for setting in settings]
                pool_rate = run_pool(arguments.scenario, [*options, f"--rounds={POOL_ROUND_COUNT}"])
                figures["pool_clips_per_s"] = round(pool_rate)
                figures["ratio"] = figures["job_clips_per_s"] / pool_rate
                figures["whole_ratio"] = figures["whole_clips_per_s"] / pool_rate
            fields = (f"{name}={round(value, 2)}" for name, value in figures.items())
            print(f"case={case}", *fields, flush=True)


if __name__ == "__main__":
    main()
