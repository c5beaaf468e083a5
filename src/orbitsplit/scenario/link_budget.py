"""Refuses links that are too slow for a round within a pass, or for some region's carried cycle."""

import math

from orbitsplit.errors import InfeasibleError
from orbitsplit.scenario.schema import Scenario
from orbitsplit.units import to_seconds

ROUND_STATE_SIZE_IN_VERSIONS = 3  # a version of 32-bit values, and the open round's 64-bit sum
# How often the round's state must be able to cross one link in a pass; see journal/deadlines.md.
MIN_CROSSING_COUNT = 8
RECOMMENDED_CROSSING_COUNT = 20


def explain_insufficient_rate(
    scenario: Scenario,
    version_byte_count: int,
    pass_window_us: int,
    plan_kbit_s: float,
    kept_byte_count: int,
) -> str | None:
    """Return why the crosslinks are too slow for the promises, or None if they may suffice.

    The bound is empirical, and ignores the routes' lengths and the strategy's state.
    `plan_kbit_s` is the fastest crosslink's rate in the contact plan. `kept_byte_count`
    is that of the payloads which a robust aggregation keeps.
    """
    is_from_file = scenario.constellation.kind == "contact_plan"
    is_on_ground = scenario.round.aggregator_site == "ground"
    is_planned = is_from_file or scenario.links.rate_factory
    kbit_s = plan_kbit_s if is_planned or is_on_ground else scenario.links.crosslink_kbit_s
    byte_count = ROUND_STATE_SIZE_IN_VERSIONS * version_byte_count + kept_byte_count
    window_s = to_seconds(pass_window_us)
    single_kbit_s = byte_count / 125 / window_s
    min_kbit_s = MIN_CROSSING_COUNT * single_kbit_s
    if kbit_s >= min_kbit_s or scenario.training.scheme == "central":
        return None
    setting = f"links.{'terrestrial' if is_on_ground else 'crosslink'}_kbit_s = {kbit_s:g} is"
    if is_planned and not is_on_ground:
        key = "constellation.path" if is_from_file else "links.rate_factory"
        setting = f"the crosslinks of {key}, of at most {kbit_s:g} kbit/s, are"
    kept = f", with every relay's payload for {scenario.strategy.aggregation}" * bool(
        kept_byte_count
    )
    return (
        f"{setting} too slow for the promises: a version and its open round ({byte_count:,} bytes{kept}) "
        f"take {byte_count / 125 / kbit_s:,.0f} s to cross one link, and a pass lasts "
        f"{window_s:,.0f} s. Commits and handoffs are late below {math.ceil(min_kbit_s)} kbit/s; "
        f"{math.ceil(RECOMMENDED_CROSSING_COUNT * single_kbit_s)} kbit/s also leaves time for "
        "takeovers. Raise the rate, use a smaller model, or set "
        "links.allow_insufficient_rate = true to run anyway"
    )


def refuse_insufficient_rate(scenario: Scenario, reason: str | None) -> None:
    """Raise InfeasibleError if there is a `reason`, unless `links.allow_insufficient_rate`."""
    if reason and not scenario.links.allow_insufficient_rate:
        raise InfeasibleError(reason)


def refuse_exclusion(scenario: Scenario, reason: str | None) -> None:
    """Raise InfeasibleError if there is a `reason` why carriers exclude a region, and inputs are strict."""
    if reason and scenario.runtime.strict_inputs and scenario.training.scheme != "central":
        raise InfeasibleError(f"{reason}. With runtime.strict_inputs = false, the job runs anyway")
