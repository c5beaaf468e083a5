"""The dry run of `orbitsplit plan`: what a scenario implies, without training."""

import math
from pathlib import Path
from typing import Any

import numpy as np

from orbitsplit.contacts.rows import Rows
from orbitsplit.data.skew import summarize_skew
from orbitsplit.experiment.analysis.preview.carriers import summarize_carriers
from orbitsplit.experiment.analysis.preview.contacts import (
    RelayCycles,
    choose_horizon_us,
    estimate_cycles,
    forecast_wait_bounds_s,
    load_contacts,
    summarize_crosslinks,
    summarize_passes,
)
from orbitsplit.experiment.analysis.preview.costs import (
    estimate_costs,
    estimate_traffic,
    list_capacity_warnings,
)
from orbitsplit.experiment.analysis.preview.cuts import describe_cuts
from orbitsplit.experiment.analysis.preview.forecast import (
    Forecast,
    forecast_job,
    is_workload_steady,
)
from orbitsplit.experiment.analysis.preview.job_limits import (
    check_training_duration,
    explain_short_step_timeout,
    explain_slow_crosslinks,
)
from orbitsplit.experiment.analysis.preview.partitions import (
    explain_fragile_quorum,
    summarize_cut_off_relays,
)
from orbitsplit.experiment.analysis.preview.seasons import summarize_seasons
from orbitsplit.experiment.analysis.preview.sensor_types import (
    list_type_warnings,
    summarize_sensor_types,
    summarize_step_times,
)
from orbitsplit.experiment.analysis.preview.simulation import simulate_protocol
from orbitsplit.experiment.execution.capacity import Resources, measure_machine
from orbitsplit.experiment.job.privacy_budget import compute_budget, compute_release_limit
from orbitsplit.protocol.consensus.record import QUORUM_SIZE, REPLICA_COUNT
from orbitsplit.protocol.custody.cycles import estimate_version_period_us
from orbitsplit.protocol.timing import describe_round_limit
from orbitsplit.protocol.training.stragglers import describe_stragglers
from orbitsplit.scenario import Scenario
from orbitsplit.simulation.liveness import compute_gap_limit_us
from orbitsplit.simulation.world import World, build_world
from orbitsplit.units import SECOND_US, to_seconds
from orbitsplit.verify.inclusion_bound import (
    ATTEMPT_COUNT,
    TURN_COUNT,
    count_attempt_versions,
    has_inclusion_bound,
)


def preview_scenario(
    scenario: Scenario,
    process_limit: int | None = None,
    machine: Resources | None = None,
    simulated_s: float | None = None,
    cache_directory: Path | None = None,
) -> dict[str, Any]:
    """Return the JSON values of `orbitsplit plan --json`. docs/reference/reports.md describes them."""
    machine = machine or measure_machine()
    # Only a simulation reads the plan's hours more than once, and so gains from a cache.
    world = build_world(scenario, cache_directory if simulated_s else None)
    check_training_duration(world)
    horizon_us = choose_horizon_us(world)
    contacts = load_contacts(world.plan, horizon_us)
    cycles = estimate_cycles(contacts, world, horizon_us)
    crosslinks = summarize_crosslinks(contacts, world.plan, horizon_us)
    crosslinks["cut_off"] = summarize_cut_off_relays(world, contacts, horizon_us)
    forecast, has_carriers = forecast_job(world), world.node_table.has_carriers
    round_us = _estimate_round_us(world, forecast)
    ground = summarize_carriers(world, forecast, contacts, horizon_us) if has_carriers else None
    cuts, cut_warnings = describe_cuts(world)
    timing, has_types = world.timing, bool(scenario.sensors.types)
    preview = {
        "satellite_count": world.node_table.satellite_count,
        "relay_count": world.node_table.relay_count,
        "sensor_count": world.node_table.sensor_count,
        "horizon_s": to_seconds(horizon_us),
        "pass_window_s": to_seconds(world.timing.pass_window_us),
        "slot_ms": world.scenario.links.slot_ms,
        "round_s": to_seconds(world.timing.round_us),
        "shortest_round_s": to_seconds(estimate_version_period_us(world)),
        "commit_rule": world.scenario.round.get_commit_rule(),
        # A step waits for the slowest type, whatever the median sensor's is.
        "training_s": to_seconds(timing.expected_training_us if has_types else timing.training_us),
        "passes": summarize_passes(contacts, world.plan, horizon_us),
        "regions": [] if world.plan.is_onboard else _summarize_regions(world, cycles),
        "crosslinks": crosslinks,
        **({"ground": ground} if ground else {}),
        "skew": summarize_skew(world.dataset, world.partition, world.relays, world.sensors),
        **summarize_seasons(world),
        "model": world.learner.describe_model() | summarize_step_times(world),
        **({"sensor_types": summarize_sensor_types(world)} if has_types else {}),
        "cuts": cuts,
        "bytes": estimate_traffic(world, forecast.workload),
        "waits": _summarize_waits(world, cycles, round_us),
        "wait_bound": None
        if ground
        else _summarize_wait_bound(world, contacts, horizon_us, round_us),
        "costs": estimate_costs(world, forecast, process_limit, machine),
        "three_window_promise": _assess_promise(world, cycles, crosslinks, ground),
    }
    if scenario.privacy.clip_norm:
        preview["privacy"] = compute_budget(scenario.privacy, compute_release_limit(world))
    if simulated_s:
        preview["simulation"] = simulate_protocol(world, simulated_s)
    capacity_warnings = list_capacity_warnings(world, forecast, process_limit, machine)
    capacity_warnings += filter(None, [explain_fragile_quorum(world, contacts, horizon_us)])
    preview["costs"]["unknown_reason"] = _explain_unknown_costs(world, forecast)
    return preview | {"warnings": capacity_warnings + _list_warnings(world, preview) + cut_warnings}


def _estimate_round_us(world: World, forecast: Forecast) -> int:
    """Return the mean duration of a round, without the gaps that lengthen it beyond its timer."""
    mean_us = round(forecast.workload.get_version_mean(forecast.workload.duration_us))
    is_counted = world.scenario.round.get_contribution_count(world.relays.count)
    return min(max(mean_us, 1), world.timing.round_us) if is_counted else world.timing.round_us


def _explain_unknown_costs(world: World, forecast: Forecast) -> str | None:
    """Return why the versions, the duration and the costs can be far from their forecast."""
    if world.scenario.round.commit_factory:
        return "round.commit_factory closes the rounds, and the forecast assumes the longest ones"
    if forecast.is_extrapolated and not is_workload_steady(world):
        return (
            f"the clips' arrivals and the batteries are followed for only "
            f"{forecast.horizon_us / SECOND_US:,.0f} s, and the rest is extrapolated"
        )
    return None


def _summarize_regions(world: World, cycles: RelayCycles) -> list[dict[str, Any]]:
    return [
        {
            "name": name,
            "relay_count": len(relays),
            "covered_fraction": float(cycles.covered_fraction[relays].mean()),
            "longest_gap_s": float(cycles.longest_gap_s[relays].max()),
            "longest_wait_s": _round_duration(cycles.longest_wait_s[relays].max()),
        }
        for index, name in enumerate(world.relays.region_names)
        if len(relays := np.flatnonzero(world.relays.region_index == index))
    ]


def _summarize_waits(world: World, cycles: RelayCycles, round_us: int) -> dict[str, Any]:
    round_s, waits_s = to_seconds(round_us), cycles.longest_wait_s
    max_staleness = world.scenario.round.get_max_staleness()
    slowest = int(waits_s.argmax())
    is_served = math.isfinite(waits_s[slowest])
    return {
        "slowest_relay": f"relay-{slowest}",
        "longest_wait_s": _round_duration(waits_s[slowest]),
        "longest_wait_versions": math.ceil(waits_s[slowest] / round_s) if is_served else None,
        "max_staleness_versions": max_staleness,
        "relays_over_staleness_limit": [
            f"relay-{relay}" for relay in np.flatnonzero(waits_s > max_staleness * round_s)
        ],
        "unserved_relays": [f"relay-{relay}" for relay in np.flatnonzero(np.isinf(waits_s))],
    }


def _summarize_wait_bound(
    world: World, contacts: Rows, horizon_us: int, round_us: int
) -> dict[str, Any] | None:
    """Return F2's bound, which `verify` checks, or None if the admission policy has none."""
    if not has_inclusion_bound(world.scenario):
        return None
    bounds_s = forecast_wait_bounds_s(contacts, world, horizon_us, round_us)
    finite_s = bounds_s[np.isfinite(bounds_s)]
    return {
        "turn_count": TURN_COUNT,
        "attempt_count": ATTEMPT_COUNT,
        "versions_per_attempt": count_attempt_versions(world.scenario, world.relays.count),
        "longest_s": _round_duration(finite_s.max()) if len(finite_s) else None,
        "relays_beyond_horizon": [f"relay-{relay}" for relay in np.flatnonzero(np.isinf(bounds_s))],
    }


def _assess_promise(
    world: World, cycles: RelayCycles, crosslinks: dict[str, Any], ground: dict[str, Any] | None
) -> dict[str, Any]:
    """Judge P4. It is infeasible if it can be missed, or if its conditions never hold.

    With carriers, rule 5 holds whatever the coverage, so every region needs only a cycle.
    """
    timing = world.timing
    window_s, shortest_s = to_seconds(timing.pass_window_us), cycles.shortest_cycle_s.min()
    takeover_us = timing.takeover_us + timing.write_us
    round_us = min(timing.round_us, timing.max_round_us)  # a long round closes early if it must
    reasons = []
    if reason := (
        None if world.node_table.has_ground_core else _explain_crosslinks(world, crosslinks)
    ) or explain_slow_crosslinks(world):
        reasons.append(reason)
    elif (
        world.scenario.round.commit_deadline
        and round_us + 2 * takeover_us > 3 * timing.pass_window_us
    ):
        reasons.append(
            f"a round of {to_seconds(round_us):,.0f} s and two takeovers of "
            f"{to_seconds(takeover_us):,.0f} s exceed 3W = {3 * window_s:,.0f} s; raise "
            "links.crosslink_kbit_s, lower links.slot_ms or use a smaller model"
        )
    reasons += ground["reasons"] if ground and not reasons else []
    if ground and (core := ground["split_core"]) and 0 < core["quorum_fraction"] < 1:
        reasons.append(
            f"a quorum of the replicas is connected only {core['quorum_fraction']:.0%} of the time, "
            'and commits wait meanwhile; add crosslinks, or stations with round.aggregator_site = "ground"'
        )
    if reason := explain_short_step_timeout(world):
        reasons.append(reason)
    if not ground and cycles.covered_interval_fraction == 0:
        reasons.append(
            f"half of the relays never have contact within one window of {window_s:,.0f} s, so "
            "the promise never applies; add satellites or lower constellation.min_elevation_deg"
        )
    elif not ground and cycles.eligible_interval_fraction == 0:
        fastest = f"{shortest_s:,.0f} s" if np.isfinite(shortest_s) else "more than the horizon"
        reasons.append(
            f"no relay can fetch, train ({to_seconds(timing.training_us):,.0f} s) and upload, "
            f"with a quorum write, within 3W = {3 * window_s:,.0f} s while half of the relays have contact "
            f"(the fastest needs {fastest}); raise the rates in [links], lower "
            "training.steps_per_round or use a smaller model"
        )
    return {
        "feasible": not reasons,
        "reasons": reasons,
        "limit_s": 3 * window_s,
        "eligible_fraction": None if ground else cycles.eligible_interval_fraction,
        "shortest_cycle_s": _round_duration(shortest_s),
    }


def _explain_crosslinks(world: World, crosslinks: dict[str, Any]) -> str | None:
    settings, count = world.scenario, world.node_table.satellite_count
    remedy = (
        f"add contacts between satellites to {settings.constellation.path}"
        if settings.constellation.kind == "contact_plan"
        else f"raise links.crosslink_range_km = {settings.links.crosslink_range_km:g}, "
        "constellation.altitude_km or the number of satellites"
    )
    if crosslinks["eventual_component_size"] < QUORUM_SIZE:
        return (
            f"there are no usable crosslinks: a commit needs {QUORUM_SIZE} of {REPLICA_COUNT} "
            f"replicas, but no {QUORUM_SIZE} satellites are ever linked, so no version can "
            f"commit; {remedy}"
        )
    if crosslinks["connected_fraction"] < 1 and not world.node_table.has_carriers:
        return (
            f"crosslinks connect all {count} satellites only {crosslinks['connected_fraction']:.0%} "
            f"of the time, and at worst the largest group has "
            f"{crosslinks['min_largest_component_size']}; commits wait while the replicas and "
            f"gateways are apart; {remedy}"
        )
    return None


def _list_warnings(world: World, preview: dict[str, Any]) -> list[str]:
    warnings = list_type_warnings(world)
    if world.scenario.training.scheme == "central":
        warnings.append('training.scheme = "central" uses no link, so contacts do not affect it')
    round_note = describe_round_limit(world.scenario, world.timing)
    warnings += filter(None, (round_note, world.learner.privacy_note, describe_stragglers(world)))
    if not world.scenario.round.commit_deadline:
        warnings.append(
            "round.commit_deadline = false turns off P4's rules 1 to 3 and 5, and a round can "
            "last far longer than estimated here; --simulate-s measures it"
        )
    if reason := preview["costs"]["unknown_reason"]:
        warnings.append(
            f"the duration and the costs are unknown: {reason}; --simulate-s measures it"
        )
    if world.node_table.stations and not world.node_table.has_carriers:
        warnings.append(
            "the ground stations are idle, because the crosslinks connect every relay's satellites "
            'to the aggregator; round.aggregator_site = "ground" uses them'
        )
    if world.timing.has_long_rounds():
        warnings.append(
            f"a round of round.duration_s = {world.scenario.round.duration_s:g} exceeds 3W, so "
            "it acknowledges its contributions only when it commits"
        )
    if unserved := preview["waits"]["unserved_relays"]:
        warnings.append(
            f"{len(unserved)} relays, first {unserved[0]}, cannot fetch a version and upload a "
            f"contribution in the first {preview['horizon_s']:,.0f} s"
        )
    if message := preview.get("ground", {}).get("early_stop"):
        warnings.append(message)
    longest_s = max(
        (item["longest_cycle_s"] or 0 for item in preview.get("ground", {}).get("regions", ())),
        default=0,
    )
    limit_s = world.scenario.stop.max_commit_gap_s
    if longest_s > to_seconds(compute_gap_limit_us(world)):
        warnings.append(
            f"a cycle can take {longest_s:,.0f} s, so the job may exceed stop.max_commit_gap_s = "
            f"{limit_s:g}"
        )
    if unheld := preview["skew"]["unheld_classes"]:
        warnings.append(f"no sensor holds {len(unheld)} of the species, first {unheld[0]!r}")
    if empty_count := preview["skew"]["empty_sensor_count"]:
        warnings.append(
            f"{empty_count:,} of {preview['sensor_count']:,} sensors hold no clip and never train; "
            "match [fleet] to the sensors of data.partition_path"
        )
    if preview["model"]["has_probability_output"]:
        warnings.append(
            "the last layer of model.factory is a Softmax or a Sigmoid, but the loss expects "
            "logits; remove that layer"
        )
    end_us, stop = world.plan.get_coverage_end_us(), world.scenario.stop
    round_us = estimate_version_period_us(world)
    count = math.ceil(min(stop.max_versions, (stop.max_time_s or math.inf) * SECOND_US / round_us))
    if end_us is not None and end_us < count * round_us:
        warnings.append(
            f"the contact plan ends at {to_seconds(end_us):,.0f} s, after at most "
            f"{end_us // round_us} of {count} versions"
        )
    return warnings


def _round_duration(duration_s: float) -> float | None:
    return round(float(duration_s), 1) if math.isfinite(duration_s) else None
