"""The baseline without a fleet: a version of central training for each round's time."""

from collections.abc import Callable

from orbitsplit.learning.training.central import iterate_central_versions
from orbitsplit.protocol.consensus.record import VersionInfo, compute_digest, encode
from orbitsplit.protocol.observations import VersionPublished
from orbitsplit.protocol.stored import StoredVersion
from orbitsplit.records.events import Row, TrainingStopped
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, to_microseconds


def train_centrally(
    world: World,
    publish_version: Callable[[VersionPublished], str | None],
    record_event: Callable[[Row], None],
) -> int:
    """Train until a stop rule holds, and return the simulated time at which it did."""
    max_time_s = world.scenario.stop.max_time_s
    max_time_us = to_microseconds(max_time_s) if max_time_s else NEVER_US
    files = iterate_central_versions(world.learner, world.relays.count, world.scenario.seed)
    manifest, file, parent_digest, number = encode([]), world.learner.initial_version, b"", 0
    while True:
        time_us = number * world.timing.round_us
        info = VersionInfo(
            number, compute_digest(file), parent_digest, compute_digest(manifest), time_us
        )
        reason = publish_version(
            VersionPublished(time_us, -1, StoredVersion(info, file, manifest), b"", b"")
        )
        if reason or time_us + world.timing.round_us > max_time_us:
            record_event(TrainingStopped(time_us + world.timing.slot_us, reason or "max_time"))
            return time_us
        file, parent_digest, number = next(files), info.digest, number + 1
