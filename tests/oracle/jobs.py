"""Jobs with stale contributions and unequal sensors, and their comparison with the manual's formulas.

A sensor holds copies of one clip, so no random draw affects a round.
"""

import itertools
import math
import random
from pathlib import Path

import numpy as np
import torch
from safetensors.numpy import load_file
from tests.oracle.merges import Server
from tests.oracle.model import Model
from tests.oracle.rounds import compute_learning_rate, train_round

import orbitsplit
from orbitsplit.records import events

DIRECTORY = Path(__file__).parent
CLASS_COUNT, CLIP_COUNT = 4, 24  # Sensor k holds clip k.
COSINE = {"learning_rate_schedule": "cosine", "schedule_versions": 6, "schedule_factor": 0.3}
# Each option has the settings of one table.
FEATURES = {
    "scheme": ("training", [{"scheme": "merged"}, {"scheme": "splitfed_v1"}]),
    "steps": ("training", [{"local_epochs": 1}, {"steps_per_round": 3}]),
    "recipe": (
        "training",
        [
            {},
            {"momentum": 0.8, "weight_decay": 0.05, "proximal_coefficient": 0.5},
            {"optimizer": "adamw", "weight_decay": 0.1, "learning_rate": 0.003},
        ],
    ),
    "clipping": ("training", [{}, {"max_gradient_norm": 0.5}]),
    "schedule": ("training", [{}, COSINE]),
    "algorithm": (
        "training",
        [{}, {"algorithm_factory": f"{DIRECTORY}/algorithm.py:Algorithm"}],
    ),
    "optimizer": ("strategy", [{}, {"decay_versions": 2}, {"optimizer": "fedavg"}]),
    "aggregation": (
        "strategy",
        [
            {"aggregation": "mean"},
            {"aggregation": "median"},
            {"aggregation": "trimmed_mean", "outlier_fraction": 0.25},
            {"aggregation": "krum", "outlier_fraction": 0.25, "krum_count": 1},
        ],
    ),
    "staleness": ("strategy", [{}, {"staleness_exponent": 0.5}]),
    "norm": ("model", [{"arguments": {"norm": name}} for name in ("batch", "uncounted", "group")]),
    "frozen": ("model", [{}, {"frozen": ["conv1"]}]),
    "local": ("model", [{}, {"local": ["head"]}, {"local": ["norm1"]}]),
    "privacy": ("privacy", [{}, {"clip_norm": 0.1, "noise_multiplier": 0}]),
    "labels": ("oracle", [{}, {"is_multilabel": True}]),
    "speed": ("oracle", [{}, {"has_slow_sensor": True}]),
    "unlabelled": ("oracle", [{}, {"unlabelled": "omitted"}, {"unlabelled": "fixmatch"}]),
}


def list_choices(seed):
    """Return for each job an option's index by feature. Together they have every pair of options."""
    generator, counts = random.Random(seed), {name: len(item[1]) for name, item in FEATURES.items()}
    options = [(name, index) for name, count in counts.items() for index in range(count)]
    missing = {pair for pair in itertools.combinations(options, 2) if pair[0][0] != pair[1][0]}

    def list_new_pairs(choice):
        return missing.intersection(itertools.combinations(choice.items(), 2))

    choices = []
    while missing:
        candidates = [
            {name: generator.randrange(count) for name, count in counts.items()} for _ in range(100)
        ]
        choices.append(max(candidates, key=lambda choice: len(list_new_pairs(choice))))
        missing -= list_new_pairs(choices[-1])
    return choices


class Job:
    relay_count = 6

    def __init__(self, choice, seed):
        self.seed, generator = seed, np.random.default_rng(seed)
        self.tables = {name: {} for name in ("strategy", "model", "privacy", "oracle")}
        self.tables["training"] = {"batch_size": 8, "sensors_per_round": 3, "learning_rate": 0.02}
        for name, index in choice.items():
            self.tables[FEATURES[name][0]] |= FEATURES[name][1][index]
        self.training, self.strategy = self.tables["training"], self.tables["strategy"]
        self.clip_norm, model = self.tables["privacy"].get("clip_norm"), self.tables["model"]
        self.is_multilabel = "is_multilabel" in self.tables["oracle"]
        self.has_views = self.tables["oracle"].get("unlabelled") == "fixmatch"
        self.is_labelled = (np.arange(CLIP_COUNT) % 5 < 4) | (
            "unlabelled" not in self.tables["oracle"]
        )
        if self.has_views:
            name = "AlgorithmAndFixMatch" if "algorithm_factory" in self.training else "FixMatch"
            self.training["algorithm_factory"] = f"{DIRECTORY}/algorithm.py:{name}"
            self.training["algorithm_arguments"] = {"is_multilabel": self.is_multilabel}
        self.optimizer = self.strategy.get("optimizer", "adaptive")
        is_adaptive = self.optimizer == "adaptive"
        self.logit_adjustment = 1 if is_adaptive else 0
        self.statistic_step_count = math.ceil(256 / (6 * 3 * 8)) if is_adaptive else math.inf
        self.frozen_prefixes = model.get("frozen", [])
        self.model = Model((1,), CLASS_COUNT, **model["arguments"])
        names, self.buffer_names = self.model.state_dict(), [*dict(self.model.named_buffers())]
        self.local_names = {
            name for name in names if name.startswith(tuple(model.get("local", ())))
        }
        self.shared_names = sorted(
            name
            for name in names.keys() - self.local_names
            if not name.startswith(tuple(self.frozen_prefixes))
        )
        self.labels = np.arange(CLIP_COUNT) % CLASS_COUNT
        patterns = generator.standard_normal((CLASS_COUNT, 1, 10, 10))[self.labels]
        self.images = (patterns + generator.standard_normal(patterns.shape)).astype(np.float32)
        self.flags = self.labels[:, None] == np.arange(CLASS_COUNT)
        self.flags |= self.is_multilabel & (generator.random(self.flags.shape) < 0.2)
        self.clip_counts = generator.choice([3, 8, 20, 37], CLIP_COUNT).tolist()
        self.clip_counts[0] = 37

    def count_steps(self, sensor):
        return self.training.get("steps_per_round") or math.ceil(self.clip_counts[sensor] / 8)

    def get_batch(self, sensor):
        """Return the clips, the flags of their classes, and whether each has a label."""
        assert self.has_views or self.is_labelled[sensor]
        items = self.images, self.flags & self.is_labelled[:, None], self.is_labelled
        clips, flags, is_labelled = (torch.tensor(item[[sensor] * 8]) for item in items)
        clips = torch.cat([clips, clips.flip(3)]) if self.has_views else clips
        return clips, flags.float(), is_labelled

    def get_relative_weight(self, entry):
        return 1 if self.clip_norm else entry["clip_count"]

    def run_job(self, directory, version_count):
        labels = self.flags if self.is_multilabel else self.labels
        arrays = {"train_labels": np.where(self.is_labelled, labels.T, -1).T, "test_labels": labels}
        np.savez(
            directory / "clips.npz", train_images=self.images, test_images=self.images, **arrays
        )
        rows = [f"{sensor},{sensor}\n" * count for sensor, count in enumerate(self.clip_counts)]
        (directory / "partition.csv").write_text("sensor,clip_index\n" + "".join(rows))
        step_s = 500 if "has_slow_sensor" in self.tables["oracle"] else 4
        (directory / "sensors.csv").write_text(f"sensor,sensor_step_s\n0,{step_s}\n")
        overrides = {
            f"{table}.{key}": value
            for table, settings in self.tables.items()
            for key, value in settings.items()
            if table != "oracle"
        }
        overrides |= {
            "seed": self.seed,
            "data.path": str(directory / "clips.npz"),
            "data.partition_path": str(directory / "partition.csv"),
            "sensors.path": str(directory / "sensors.csv"),
            "stop.max_versions": version_count,
        }
        options = {"overrides": overrides, "process_limit": 1, "report": False}
        orbitsplit.run_job(DIRECTORY / "scenario.toml", directory / "run", **options)
        return orbitsplit.load_run(directory / "run")

    def compute_payload(self, base, base_version, steps, relay_state, sent):
        """Return the payload, the relay's next state after the `sent` payload, and the clip count."""
        tensors = base | {name: relay_state[name] for name in self.local_names & relay_state.keys()}
        self.model.load_state_dict(
            {name: torch.tensor(tensors[name]) for name in self.model.state_dict()}
        )
        variates = {
            name.removeprefix("broadcast/"): value for name, value in base.items() if "/" in name
        }
        corrections = {
            name: torch.tensor(value - relay_state.get(name, 0)).float()
            for name, value in variates.items()
        }
        changes, step_counts, clip_count = train_round(
            self, self.model, base_version, steps, corrections
        )
        state = {name: tensors[name] + changes[name] for name in self.local_names}
        payload = {name: changes[name] for name in self.shared_names}
        for name, value in variates.items():
            length = step_counts[name] * compute_learning_rate(self.training, base_version)
            payload[f"extras/{name}"] = -value - changes[name] / length
            state[name] = relay_state.get(name, 0) - value - sent[name] / length
        if self.clip_norm and measure_norm(payload) > self.clip_norm:
            payload = {name: value * ("tracked" not in name) for name, value in payload.items()}
            scale = min(1, self.clip_norm / measure_norm(payload))
            payload = {name: scale * value for name, value in payload.items()}
        return payload, state, clip_count


def measure_norm(tensors):
    return math.sqrt(sum(np.sum(value**2) for value in tensors.values()))


def list_steps(run):
    """Return the sensors of each step of the last training, by relay and base version."""
    steps = {}
    for row in run.read_relay_history():
        if isinstance(row, events.TrainingStarted):
            steps[row.relay, row.base_version] = []
        elif isinstance(row, events.GradientsSent):
            steps[row.relay, row.base_version].append(row.sensors)
    return steps


def iterate_differences(
    subject, expected, actual, origin, relative_tolerance, tolerance, quantile=1
):
    """The relative tolerance is of each tensor's distance from `origin`. A counter is rounded."""
    for name, value in expected.items():
        limit = tolerance + relative_tolerance * np.abs(value - origin.get(name, 0)).max()
        if not (error := np.quantile(np.abs(actual[name] - value), quantile)) <= (
            0.501 if "tracked" in name else limit
        ):
            yield f"{subject}: {name} differs by {error:.3g}, where {limit:.3g} is allowed"


def compare_run(job, run):
    """Return the differences from the manual's results, and the oracle's server."""

    def load_tensors(name):
        return {key: value.astype(float) for key, value in load_file(run.path / name).items()}

    differences, steps = [], list_steps(run)
    # Adam normalises a gradient that is nearly 0, so rounding decides the step of a few elements.
    quantile = 0.9 if job.training.get("optimizer") == "adamw" else 1
    versions = [load_tensors("versions/000000.safetensors")]
    server, states = Server(job, versions[0]), [{} for _ in range(job.relay_count)]
    for manifest in run.manifests[1:]:
        entries, number = manifest["contributions"], manifest["version"]
        payloads = [load_tensors(f"payloads/{entry['id']}.safetensors") for entry in entries]
        for entry, actual in zip(entries, payloads, strict=True):
            relay, base = int(entry["relay"].removeprefix("relay-")), entry["base_version"]
            expected, states[relay], clip_count = job.compute_payload(
                versions[base], base, steps[relay, base], states[relay], actual
            )
            differences += iterate_differences(
                entry["id"], expected, actual, {}, 5e-3, 2e-5, quantile
            )
            weight = job.get_relative_weight(entry)
            if exponent := job.strategy.get("staleness_exponent"):
                weight = round(256 * weight * (number - base) ** -exponent)
            if (entry["clip_count"], entry["weight"]) != (clip_count, weight):
                differences.append(f"{entry}: expected {clip_count} clips and weight {weight}")
        for relay, state in enumerate(states):
            own = run.load_version(number, relay=relay)
            local = {name: state[name] for name in job.local_names & state.keys()}
            differences += iterate_differences(
                f"relay {relay} in {number}", local, own, {}, 0, 1e-4, quantile
            )
            state.update({name: own[name].astype(float) for name in local})
        expected = server.compute_version(versions, entries, payloads)
        versions.append(load_tensors(f"versions/{number:06}.safetensors"))
        differences += iterate_differences(
            f"version {number}", expected, versions[-1], versions[-2], 1e-4, 1e-6
        )
    return differences, server
