"""The epsilon of a job with `[privacy]`, from the `dp-accounting` package."""

import importlib.util
import math
from array import array
from collections import defaultdict
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.records.events import ContributionSent
from orbitsplit.records.run import Run
from orbitsplit.scenario.sections.privacy import Privacy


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
