"""Training on `Learner` alone, without protocol, links or processes, for the learning benchmarks."""

import itertools
import mmap
from collections.abc import Iterator, Sequence

import numpy as np
from threadpoolctl import threadpool_limits

from orbitsplit.data.datasets import load_dataset
from orbitsplit.data.partition import build_partition
from orbitsplit.fleet.relays import build_relays
from orbitsplit.fleet.sensors import build_sensors
from orbitsplit.learning.learner import Evaluation, build_learner
from orbitsplit.learning.training.rounds import BufferLayout, RelayRound, SensorRounds
from orbitsplit.protocol.consensus.record import ManifestEntry
from orbitsplit.scenario import Scenario

# The fraction of relays that contribute to a version, and the probability of each staleness.
ARRIVALS = {
    "fresh": (1.0, [0.9, 0.1]),
    "stale": (1.0, [0.4, 0.6]),
    "burst": (0.25, [0.3, 0.4, 0.2, 0.1]),
    "outage": (1.0, [0.9, 0.1]),  # and every fourth version has 1 to 10 old contributions
}
RETAINED_VERSION_COUNT = 16


class IdealFleet:
    """Holds the latest version, and trains and merges contributions on request."""

    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.relays = build_relays(scenario)
        sensors = build_sensors(scenario, self.relays)
        dataset = load_dataset(scenario)
        partition = build_partition(scenario, dataset, self.relays, sensors)
        self.learner = build_learner(scenario, dataset, partition, self.relays.count)
        self.versions = [self.learner.initial_version]
        self._home_relays = sensors.home_relay
        self._state = self.learner.merger.initial_state
        self._fronts = SensorRounds(self.learner)
        byte_count = BufferLayout(self.learner).byte_count
        self._buffers = [
            memoryview(mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE))
            for _ in range(scenario.training.sensors_per_round)
        ]

    def train_relay(self, relay: int, base_version: int) -> bytes:
        """Return the payload of one round of split training."""
        training, learner = self.scenario.training, self.learner
        generator = np.random.default_rng([self.scenario.seed, relay, base_version])
        attached = np.flatnonzero(self._home_relays == relay)
        sensors = generator.permutation(attached)[: training.sensors_per_round].tolist()
        back_seed, *seeds = generator.integers(2**63, size=1 + len(sensors)).tolist()
        buffers = {sensor: self._buffers[index] for index, sensor in enumerate(sensors)}
        back = RelayRound(learner, self.versions[base_version], back_seed, buffers)
        self._fronts.start_fronts(dict(zip(sensors, seeds, strict=True)), buffers)
        for step in range(training.steps_per_round):
            back.step_back(sensors)
            self._fronts.step_fronts(sensors, buffers, step == training.steps_per_round - 1)
        update = back.finish_round(dict.fromkeys(sensors, 1), has_fronts=True)
        return b"" if update.defect else update.payload

    def commit_version(self, contributions: Sequence[tuple[bytes, int]]) -> bytes:
        """Merge the (payload, base version) `contributions`, and return the new version."""
        merger, training = self.learner.merger, self.scenario.training
        clip_count = training.sensors_per_round * training.steps_per_round * training.batch_size
        accepted = [item for item in contributions if merger.check_payload(item[0]) is None]
        merged_sum, entries = merger.create_sum(), []
        for payload, base_version in accepted:
            weight = merger.get_weight(clip_count, len(self.versions) - 1 - base_version)
            merger.add_payload(merged_sum, payload, weight)
            entries.append(ManifestEntry(0, base_version, weight, b"", clip_count))
        file, self._state = merger.commit(
            self.versions[-1],
            self._state,
            merged_sum,
            entries,
            len(self.versions),
        )
        self.versions.append(file)
        if len(self.versions) > RETAINED_VERSION_COUNT:
            self.versions[-RETAINED_VERSION_COUNT - 1] = b""
        return file


def draw_arrivals(
    pattern: str, version: int, relays: np.ndarray, generator: np.random.Generator
) -> list[tuple[int, int]]:
    """Return the (relay, base version) of each contribution to `version`. Relays take turns."""
    fraction, probabilities = ARRIVALS[pattern]
    count = max(round(fraction * len(relays)), 1)
    selected = np.roll(relays, -count * version)[:count]
    if pattern == "outage" and version % 4 == 0:
        selected = generator.permutation(relays)[: generator.integers(1, 11)]
        probabilities = [0, 0.25, 0.25, 0.25, 0.25]
    staleness = generator.choice(len(probabilities), len(selected), p=probabilities)
    return list(
        zip(selected.tolist(), np.maximum(version - 1 - staleness, 0).tolist(), strict=True)
    )


def iterate_evaluations(scenario: Scenario, pattern: str) -> Iterator[Evaluation]:
    """Yield the metrics of versions 1, 2, ..., whose contributions follow `ARRIVALS[pattern]`."""
    fleet, generator = IdealFleet(scenario), np.random.default_rng(scenario.seed)
    relays = generator.permutation(fleet.relays.count)
    threadpool_limits(1)
    for version in itertools.count(1):
        arrivals = draw_arrivals(pattern, version, relays, generator)
        file = fleet.commit_version([(fleet.train_relay(*pair), pair[1]) for pair in arrivals])
        yield fleet.learner.evaluate(file)
