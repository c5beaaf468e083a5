"""The baseline without a fleet: a version of central training for each round's time."""

import itertools

from orbitsplit.experiment.job.results import Results
from orbitsplit.learning.training.central import iterate_central_versions
from orbitsplit.protocol.consensus.record import VersionInfo, compute_digest, encode
from orbitsplit.protocol.observations import VersionPublished
from orbitsplit.protocol.stored import StoredVersion
from orbitsplit.records.events import ColdStarted, Row, TrainingStopped
from orbitsplit.simulation.main_loop import JobObserver
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, to_microseconds


def train_centrally(
    world: World, results: Results, observer: JobObserver, past_events: list[Row]
) -> int:
    """Train until a stop rule holds, and return the simulated time at which it did.

    If `results` has versions, which a replay did not reproduce, it continues from the last one.
    """
    max_time_s, round_us = world.scenario.stop.max_time_s, world.timing.round_us
    max_time_us = to_microseconds(max_time_s) if max_time_s else NEVER_US
    is_stopped = any(isinstance(row, TrainingStopped) for row in past_events)
    manifest, losses = encode([]), list[float]()

    def publish_file(file: bytes, time_us: int) -> str | None:
        versions = results.versions
        parent_digest = bytes.fromhex(versions[-1]["digest"]) if versions else b""
        info = VersionInfo(
            len(versions), compute_digest(file), parent_digest, compute_digest(manifest), time_us
        )
        version, loss = StoredVersion(info, file, manifest), losses.pop() if losses else None
        return observer.publish_version(VersionPublished(time_us, -1, version, b"", b"", loss))

    if results.versions:
        number = len(results.versions) - 1
        file, time_us = (
            results.read_version(number),
            to_microseconds(results.versions[-1]["time_s"]),
        )
        reason = results.find_stop_reason(number)
        if is_stopped:
            return time_us
        observer.record_event(ColdStarted(time_us, "resume"))
    else:
        number, file, time_us = 0, world.learner.initial_version, 0
        reason = publish_file(file, time_us)
    seed = world.scenario.seed + (number << 32)  # A cold start must not repeat the first batches.
    start_us = max(time_us, int(world.partition.first_times_us.min()))
    starts_us = itertools.count(start_us, round_us) if world.scenario.data.has_arrivals() else None
    files = iterate_central_versions(
        world.learner,
        world.sensors.home_relay,
        world.relays.count,
        seed,
        file,
        number,
        losses.append,
        starts_us,
    )
    while not reason and start_us + round_us <= max_time_us:
        time_us = start_us = start_us + round_us
        reason = publish_file(next(files), time_us)
    observer.record_event(TrainingStopped(time_us + world.timing.slot_us, reason or "max_time"))
    return time_us
