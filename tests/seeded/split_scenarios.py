"""What a seed draws for a satellite aggregator in a split constellation, with or without stations."""

import itertools

from tests.seeded import contact_plans, fault_schedules, ground_scenarios
from tests.seeded.ground_scenarios import CROSSLINK_GAPS, draw_periods

GROUP_SIZE = 7  # Five replicas remain after two losses, and the group stays connected.


def format_group(satellites, start_s, end_s, kbit_s):
    """Link each of `satellites` to the next two."""
    pairs = {
        tuple(sorted((first, satellites[(index + offset) % len(satellites)])))
        for index, first in enumerate(satellites)
        for offset in (1, 2)
    }
    return [
        row
        for first, second in sorted(pairs)
        if first != second
        for row in format_crosslink(first, second, start_s, end_s, kbit_s)
    ]


def format_crosslink(first, second, start_s, end_s, kbit_s):
    names = f"satellite-{first}", f"satellite-{second}"
    return contact_plans.format_contact(*names, start_s, end_s, kbit_s)


def format_drifting_group(satellites, period_s, end_s, kbit_s):
    """In each period, one satellite leaves the group and another one joins it."""
    rows = []
    for index, start_s in enumerate(range(0, end_s, period_s)):
        group = [satellites[(index + item) % len(satellites)] for item in range(GROUP_SIZE)]
        rows += format_group(group, start_s, start_s + period_s, kbit_s)
    return rows


def draw_crosslinks(generator, satellite_count, window_s, end_s, kbit_s):
    """Return a permanent or a drifting group, whose satellites may meet the others at times."""
    satellites = generator.sample(range(satellite_count), satellite_count)
    if generator.random() < 0.3:
        period_s = generator.choice([4, 9]) * window_s
        return format_drifting_group(satellites, period_s, end_s, kbit_s)
    group, others = satellites[:GROUP_SIZE], satellites[GROUP_SIZE:]
    rows = format_group(group, 0, end_s, kbit_s)
    if generator.random() < 0.5:
        rows += format_group(others, 0, end_s, kbit_s)
    for satellite in others if generator.random() < 0.6 else ():
        partner = generator.choice(group)
        for period in draw_periods(generator, window_s, end_s, CROSSLINK_GAPS, (0.1, 1.5)):
            rows += format_crosslink(satellite, partner, *period, kbit_s)
    return rows


def draw_plan_settings(generator, path, relay_counts, window_s, end_s, model):
    """Write a contact plan to `path`. Return its settings."""
    satellite_count, station_count = generator.randint(9, 14), generator.choice([0, 0, 1, 2, 3])
    kbit_s = ground_scenarios.draw_kbit_s(generator, model, window_s, 0.0002, 0.002)
    rows = draw_crosslinks(generator, satellite_count, window_s, end_s, kbit_s)
    counts = (satellite_count, station_count, relay_counts)
    return ground_scenarios.draw_passes(generator, path, rows, counts, window_s, end_s, model)


def draw_orbit_settings(generator, model):
    settings = ground_scenarios.draw_orbit_settings(generator, model)
    settings.pop("links.crosslink_range_km", None)
    return settings | {"links.crosslink_topology": "intra_plane"}


def draw_faults(generator, profile, window_s, end_s, killable_relay_count, settings):
    """A satellite can be a carrier and a replica, so its faults are spaced as the promises presume."""
    if profile in ("fault_free", "long_routes"):
        return []
    relays = [f"relay-{relay}" for relay in range(killable_relay_count)]
    faults = [
        fault_schedules.draw_ground_fault(generator, window_s, end_s, relays)
        for _ in range(generator.randint(0, 4))
    ]
    for _ in range(generator.randint(0, 2) if settings["ground.stations"] else 0):
        fault = ground_scenarios.draw_carrier_fault(generator, window_s, end_s)
        faults.append(fault | {"targets": ["stations"]})
    if profile in ("disks_survive", "disks_lost"):
        faults += [
            fault_schedules.draw_isolation(generator, window_s, end_s, GROUP_SIZE)
            for _ in range(generator.randint(0, 6))
        ]
    elif profile != "within_budget":
        faults += itertools.chain.from_iterable(iterate_incidents(generator, window_s, end_s))
    return faults


def iterate_incidents(generator, window_s, end_s):
    at_s = generator.uniform(0, 8 * window_s)
    while at_s < end_s:
        if generator.random() < 0.5:
            fault = ground_scenarios.draw_carrier_fault(generator, window_s, end_s)
            fault |= {"at_s": at_s, "targets": ["satellites"], "count": generator.randint(1, 2)}
            yield [fault]
            at_s += fault["duration_s"]
        else:
            yield (faults := fault_schedules.draw_incident(generator, window_s, at_s))
            if "trigger" in faults[0]:  # It can come at any later time, so no incident follows.
                return
        at_s += generator.uniform(8, 14) * window_s
