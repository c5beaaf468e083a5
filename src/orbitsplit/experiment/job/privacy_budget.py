"""The epsilon of a job with `[privacy]`, from the `dp-accounting` package."""

import importlib.util
import math
from array import array
from collections import defaultdict
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.protocol.timing import compute_step_durations
from orbitsplit.records.events import ContributionSent
from orbitsplit.records.run import Run
from orbitsplit.scenario.sections.privacy import Privacy
from orbitsplit.simulation.world import World
from orbitsplit.units import DAY_S, to_microseconds

MAX_EXAMINED_COVERAGE_S = 8 * DAY_S


def check_accountant(settings: Privacy) -> None:
    """Raise InputError if `settings` need the `privacy` extra, and it is not installed."""
    if settings.noise_multiplier and importlib.util.find_spec("dp_accounting") is None:
        raise InputError(
            "privacy.noise_multiplier needs the dp-accounting package: "
            "pip install 'orbitsplit[privacy]'"
        )


def compute_budget(settings: Privacy, release_count: int) -> dict[str, Any]:
    """Return the keys of `summary.json`. Without noise, both epsilons are None."""
    check_accountant(settings)
    return {
        "epsilon": _compute_epsilon(settings, release_count, sensitivity=1),
        "replacement_epsilon": _compute_epsilon(settings, release_count, sensitivity=2),
        "delta": settings.delta,
        "max_release_count": release_count,
    }


def _compute_epsilon(settings: Privacy, release_count: int, sensitivity: int) -> float | None:
    """k Gaussian mechanisms compose exactly to one with 1 / sqrt(k) of their noise."""
    if not settings.noise_multiplier:
        return None
    if not release_count:
        return 0.0
    from dp_accounting import get_epsilon_gaussian

    sigma = settings.noise_multiplier / sensitivity / math.sqrt(release_count)
    return float(get_epsilon_gaussian(sigma, settings.delta))


def compute_release_limit(world: World) -> int:
    """Return the most payloads that a relay can send, unless a fault or a refusal makes it retrain.

    It is a bound and no forecast. A relay trains once on each version, for at least one step.
    """
    scenario, timing, sensors = world.scenario, world.timing, world.sensors
    stop = scenario.stop
    if stop.max_time_s is None or scenario.before_fork:
        return stop.max_versions
    end_us = to_microseconds(stop.max_time_s)
    fastest = float(sensors.kbit_s.max()), int(sensors.step_us.min())
    period_us = min(
        compute_step_durations(scenario, world.learner, type_index, *fastest, 0).first_us
        for type_index in range(len(world.learner.sensor_costs))
    )
    if end_us < stop.max_versions * timing.round_us and _has_full_rounds(world, end_us):
        period_us = max(period_us, timing.round_us)
    return min(stop.max_versions, end_us // period_us + 1)


def _has_full_rounds(world: World, end_us: int) -> bool:
    """Return whether no round until `end_us` closes before its duration, as one may before a gap."""
    timing = world.timing
    if not world.is_close_scheduled(0) or timing.has_long_rounds():
        return False
    if world.node_table.has_carriers or not world.scenario.round.commit_deadline:
        return world.plan.core_schedule is None
    end_us += 2 * timing.round_us + timing.expected_training_us
    is_short = end_us <= to_microseconds(MAX_EXAMINED_COVERAGE_S)
    return is_short and world.plan.is_coverage_continuous(0, end_us)


def count_releases(run: Run) -> int:
    """Return the most payloads that one relay has sent, whatever their outcome.

    The manifests have those whose rows a cold start has lost. A job can have tens of millions,
    so each takes 8 bytes. A codec can give two rounds one payload, so the key includes the base.
    """
    keys: defaultdict[str, array[int]] = defaultdict(lambda: array("Q"))  # by relay

    def add_release(relay: str, base_version: int, digest: bytes) -> None:
        keys[relay].append(int.from_bytes(digest[:8]) ^ base_version)

    for row in run.read_relay_history():
        if isinstance(row, ContributionSent):
            add_release(f"relay-{row.relay}", row.base_version, row.payload_digest)
    for manifest in run.iterate_manifests():
        for entry in manifest.get("contributions", ()):
            digest = bytes.fromhex(entry["payload_digest"])
            add_release(entry["relay"], entry["base_version"], digest)
    return max((len(set(items)) for items in keys.values()), default=0)


def describe_budget(budget: dict[str, Any]) -> str:
    if budget["epsilon"] is None:
        return "clipping without noise, so no guarantee"
    return (
        f"epsilon {budget['epsilon']:,.2f} at delta {budget['delta']:g} for a relay with "
        f"{budget['max_release_count']:,} contributions; {budget['replacement_epsilon']:,.2f} "
        "against any change of its data"
    )
