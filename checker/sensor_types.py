"""The times of a job with sensor types, from docs/reference/sensor-types.md."""

import math
from collections import Counter

MESSAGES = ("invitation", "activations", "gradient", "front_weights")
TOLERANCE_S = 1e-5


def list_exchanges_s(run, index, phase):
    """Return for each rate that the type can have the time of each message, with its arithmetic."""
    scenario, costs = run.scenario, run.info["sensor_types"][index]
    settings = scenario["sensors"]["types"][index]
    training = [*scenario.get("before_fork", []), scenario][phase]["training"]
    mflop = costs["sensor_step_flop_counts"][phase] / 1e6
    step_s = training.get("sensor_step_s", mflop / training["sensor_mflop_s"])
    step_s = mflop / settings["mflop_s"] if "mflop_s" in settings else step_s
    # The relay's derived time is recorded only for a fork's last phase.
    relay_s = training.get(
        "relay_step_s", 0 if scenario.get("before_fork") else run.info["model"]["relay_step_s"]
    )
    fleet_kbit_s, slot_s = scenario["links"]["sensor_kbit_s"], scenario["links"]["slot_ms"] / 1000
    rates = {
        settings.get("kbit_s", region.get("sensor_kbit_s", fleet_kbit_s))
        for region in scenario["fleet"]["regions"]
    }
    sizes = costs["step_message_byte_counts"][phase]
    return [
        {
            name: slot_s * math.ceil((compute_s + sizes[name] / 125 / kbit_s) / slot_s - 1e-9)
            for name, compute_s in zip(MESSAGES, (0, step_s, relay_s, 0), strict=True)
        }
        for kbit_s in rates
    ]


def has_exact_traits(run):
    """Return whether the scenario alone gives each sensor's speed and rate."""
    sensors = run.scenario["sensors"]
    has_file = "path" in sensors or "relays_path" in run.scenario["fleet"]
    return not (has_file or sensors["step_time_sigma"] or sensors["rate_sigma"] or run.is_onboard)


def has_ideal_links(run):
    """Return whether nothing prolongs or shortens a training in `history --availability`."""
    scenario, links = run.scenario, run.scenario["links"]
    return not (
        links["loss_fraction"]
        or any(item["tier"] == "sensor" for item in links["impairments"])
        or any(fault["rate_factor"] for fault in scenario["faults"])
        or run.info["sensor_duty_cycles_us"]
        or scenario.get("before_fork")
        or "step_timeout_s" in scenario["round"]
        or "local_epochs" in scenario["training"]
    )


def check_type_times(run):
    """F3, P4: no step is faster than its sensor's type, and the deadlines allow a type's own time."""
    if not has_exact_traits(run):
        return
    fork_versions = [fork["version"] for fork in run.scenario.get("before_fork", [])]
    exchanges = {
        (index, phase): list_exchanges_s(run, index, phase)
        for index in range(len(run.info["sensor_types"]))
        for phase in range(len(fork_versions) + 1)
    }

    def identify_step(row):
        return tuple(row[key] for key in ("client", "attachment", "base_version", "step"))

    sent_s = {identify_step(row): row["time_s"] for row in reversed(run.events["step_sent"])}
    for row in run.events["step_applied"]:
        index = run.info["sensor_type_indices"][int(row["client"].removeprefix("sensor-"))]
        phase = sum(version <= row["base_version"] for version in fork_versions)
        min_s = min(item["activations"] + item["gradient"] for item in exchanges[index, phase])
        duration_s = row["time_s"] - sent_s.get(identify_step(row), -math.inf)
        run.counts["steps"] += 1
        if duration_s < min_s - TOLERANCE_S:
            yield f"{row['client']} took a step in {duration_s:g} s, but its type needs {min_s:g} s"
    if not has_ideal_links(run):
        return
    step_count = run.scenario["training"]["steps_per_round"]
    trainings_s = [
        item["invitation"]
        + step_count * (item["activations"] + item["gradient"])
        + item["front_weights"]
        for items in exchanges.values()
        for item in items
    ]
    for row in run.sensor_events["sensors_available"]:
        for period in row["periods"]:
            run.counts["periods"] += 1
            if min(abs(period["training_s"] - item) for item in trainings_s) > TOLERANCE_S:
                yield f"{period['relay']} is allowed {period['training_s']:g} s, which no type needs"


def check_type_totals(run):
    """Docs: the summary's row of each type has its sensors, and the rows have all trained clips."""
    rows, counts = run.summary.get("sensor_types"), Counter(run.info["sensor_type_indices"])
    if rows is None:  # The job has failed, which `check_summary` reports.
        return
    for index, item in enumerate(run.scenario["sensors"]["types"]):
        run.counts["types"] += 1
        if rows[item["name"]]["sensor_count"] != counts[index]:
            yield f"the type {item['name']} has {counts[index]} sensors, unlike its row"
    clip_count = sum(entry["clip_count"] for _, entry in run.entries)
    if (total := sum(row["trained_clip_count"] for row in rows.values())) != clip_count:
        yield f"the types have {total} trained clips, but the versions have {clip_count}"


CHECKS = [check_type_times, check_type_totals]
