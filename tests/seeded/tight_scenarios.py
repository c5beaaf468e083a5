"""Trials in which a deadline of P4 has almost no slack, so that misses are frequent enough to count.

The fleet and links are those of a `scheduled` trial. `seed % 4` selects the kind.
"""

import csv
import dataclasses

from tests.seeded import contact_plans, fault_schedules
from tests.seeded.scenarios import (
    FAULT_WINDOW_COUNT,
    LARGE_MODEL,
    SMALL_MODEL,
    TIGHT_SEEDS,
    draw_specification,
)

from orbitsplit.scenario import apply_overrides

KINDS = ("sensor_outage", "sensor_outage_and_incident", "slow_links", "returning_gateways")
GAPS = (0, 0.4, 1.5, 2, 2.4, 2.8)  # as fractions of the pass window
MAX_RETURN_SLACK_S = 12  # of a pass, beyond a download that starts at its gateway's return


def get_kind(seed):
    return KINDS[seed % len(KINDS)]


def get_version_kbit(window_s):
    return (LARGE_MODEL if window_s > 100 else SMALL_MODEL)[1] / 125


def draw_sparse_passes(generator, satellite_count, relays, window_s, end_s, gaps, kbit_s):
    return contact_plans.draw_passes(
        generator, satellite_count, relays, window_s, end_s, GAPS, kbit_s
    )


def draw_slow_passes(generator, satellite_count, relays, window_s, end_s, gaps, kbit_s):
    """A transfer takes up to a whole pass window."""
    kbit_s = round(get_version_kbit(window_s) / window_s / generator.uniform(0.2, 1), 3)
    return draw_sparse_passes(generator, satellite_count, relays, window_s, end_s, gaps, kbit_s)


def draw_sensor_outage(generator, window_s, has_incident):
    """Return the faults and their end. After over 3W, the commit is due one ideal cycle later."""
    start_s = generator.uniform(0.3, 1) * window_s
    end_s = round(start_s + generator.uniform(3.2, 4.2) * window_s, 1)
    outage = {"at_s": start_s, "duration_s": end_s - start_s}
    faults = [outage | {"targets": ["sensors"], "fraction": 1.0}]
    if has_incident:
        at_s = end_s + generator.uniform(-0.5, 0.5) * window_s
        faults.append(fault_schedules.draw_incident(generator, window_s, at_s)[0])
    return faults, end_s + window_s


def draw_gateway_faults(generator, plan_path, window_s, end_s):
    """Return faults, at least 2W apart, after which a pass has just the time for a download."""
    with plan_path.open() as file:
        passes = {
            (float(row["end_s"]), float(row["start_s"]), row["source"], float(row["kbit_s"]))
            for row in csv.DictReader(file)
            if row["destination"].startswith("relay")
        }
    faults, earliest_s = [], 0
    for set_s, rise_s, satellite, kbit_s in sorted(passes):
        download_s = get_version_kbit(window_s) / kbit_s
        return_s = round(set_s - download_s - generator.uniform(0, MAX_RETURN_SLACK_S), 1)
        at_s = return_s - generator.choice([0.3, 1, 2]) * window_s
        if earliest_s < at_s and rise_s < return_s < end_s:
            fault = {"kind": generator.choice(["crash", "crash", "pause"]), "targets": [satellite]}
            faults.append(fault | {"at_s": at_s, "duration_s": return_s - at_s})
            earliest_s = return_s + 2 * window_s
    return faults


def draw_tight_specification(generator, seed, directory):
    kind, seed = get_kind(seed), seed - TIGHT_SEEDS.start
    generator.seed(seed)
    draw_passes = {"slow_links": draw_slow_passes, "returning_gateways": draw_sparse_passes}.get(
        kind, contact_plans.draw_passes
    )
    specification = draw_specification(generator, seed, directory, "scheduled", draw_passes)
    faults, end_s = [], specification.fault_end_s
    window_s = end_s / FAULT_WINDOW_COUNT
    if kind == "returning_gateways":
        faults = draw_gateway_faults(generator, directory / "plan.csv", window_s, end_s)
    elif kind != "slow_links":
        faults, end_s = draw_sensor_outage(generator, window_s, kind != "sensor_outage")
    scenario = apply_overrides(specification.scenario, {"faults": faults})
    return dataclasses.replace(specification, scenario=scenario, fault_end_s=end_s)
