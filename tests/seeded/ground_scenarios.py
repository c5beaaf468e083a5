"""What a seed draws for a job with ground stations: carriers, buffers, stations and their faults."""

import itertools

from tests.seeded import contact_plans, fault_schedules

# Of the pass window: the gaps between a station's passes, and between a crosslink's contacts.
STATION_GAPS = [(-0.3, 0, 0.3), (0, 0.5, 1, 2), (1, 3)]
CROSSLINK_GAPS = (0.5, 2, 5)
SERVER_TARGETS = [["aggregator"], ["aggregator", "replica"], ["archive", "archive"], ["replica"]]
TRIGGERS = ["acknowledged", "commit_started", "version_published"]


def draw_periods(generator, window_s, end_s, gaps, durations):
    start_s = round(generator.uniform(0, max(gaps)) * window_s)
    while start_s < end_s:
        duration_s = round(generator.uniform(*durations) * window_s)
        yield start_s, start_s + duration_s
        start_s += duration_s + round(generator.choice(gaps) * window_s)


def draw_crosslinks(generator, satellite_count, window_s, end_s, kbit_s):
    """Return no crosslinks, one or two rings, or intermittent links between random pairs."""
    topology, rows = generator.choice(["none", "none", "rings", "intermittent"]), []
    if topology == "rings":
        middle = generator.choice([0, satellite_count // 2])
        for ring in (range(middle), range(middle, satellite_count)):
            pairs = {tuple(sorted(pair)) for pair in zip(ring, [*ring[1:], *ring[:1]], strict=True)}
            for first, second in sorted(pairs):
                if first != second:
                    names = f"satellite-{first}", f"satellite-{second}"
                    rows += contact_plans.format_contact(*names, 0, end_s, kbit_s)
    elif topology == "intermittent":
        pairs = list(itertools.combinations(range(satellite_count), 2))
        for first, second in generator.sample(pairs, min(satellite_count, len(pairs))):
            for period in draw_periods(generator, window_s, end_s, CROSSLINK_GAPS, (0.1, 1.5)):
                names = f"satellite-{first}", f"satellite-{second}"
                rows += contact_plans.format_contact(*names, *period, kbit_s)
    return rows


def draw_kbit_s(generator, model, window_s, *window_fractions):
    """Return a rate at which one transfer takes one of `window_fractions` of a pass window."""
    return round(model[1] / 125 / window_s / generator.choice(window_fractions), 3)


def draw_plan_settings(generator, path, relay_counts, window_s, end_s, model):
    """Write a contact plan to `path`. Return its settings."""
    satellite_count, station_count = generator.randint(3, 8), generator.randint(1, 3)
    kbit_s = draw_kbit_s(generator, model, window_s, 0.001, 0.02)
    rows = draw_crosslinks(generator, satellite_count, window_s, end_s, kbit_s)
    counts = (satellite_count, station_count, relay_counts)
    return draw_passes(generator, path, rows, counts, window_s, end_s, model)


def draw_passes(generator, path, rows, counts, window_s, end_s, model):
    """Write `rows` and the passes over stations and relays to `path`. Return the plan's settings."""
    satellite_count, station_count, relay_counts = counts
    for station in range(station_count):
        satellite = generator.randrange(satellite_count)
        kbit_s = draw_kbit_s(generator, model, window_s, 0.001, 0.02, 0.1)
        gaps = generator.choice(STATION_GAPS)
        for period in draw_periods(generator, window_s, end_s, gaps, (0.4, 1.3)):
            names = f"satellite-{satellite}", f"station-{station}"
            rows += contact_plans.format_contact(*names, *period, kbit_s)
            satellite = (satellite + 1) % satellite_count
    gaps = contact_plans.LONG_GAPS if generator.random() < 0.2 else contact_plans.SHORT_GAPS
    for first, end in itertools.pairwise(itertools.accumulate(relay_counts, initial=0)):
        kbit_s = draw_kbit_s(generator, model, window_s, 0.002, 0.02, 0.1, 0.1, 0.4)
        rows += contact_plans.draw_passes(
            generator, satellite_count, range(first, end), window_s, end_s, gaps, kbit_s
        )
    contact_plans.write_contact_plan(path, rows)
    return {
        "constellation.kind": "contact_plan",
        "constellation.format": "csv",
        "constellation.path": str(path),
        "ground.stations": [
            {"name": f"site{index}"} | generator.choice([{}, {}, {"antenna_count": 1}])
            for index in range(station_count)
        ],
    } | draw_buffer_settings(generator, *model)


def draw_orbit_settings(generator, model):
    stations = [
        {
            "name": f"site{index}",
            "latitude_deg": generator.randint(-50, 50),
            "longitude_deg": generator.randint(-179, 179),
        }
        | generator.choice([{}, {"antenna_count": 1}])
        for index in range(generator.randint(3, 8))
    ]
    topology = generator.choice(["none", "intra_plane", "range"])
    return {
        "constellation.first_node_longitude_deg": generator.randrange(360),
        "ground.stations": stations,
        "links.crosslink_topology": topology,
        **({"links.crosslink_range_km": 1500} if topology == "range" else {}),
    } | draw_buffer_settings(generator, *model)


def draw_buffer_settings(generator, channels, version_byte_count):
    """Half of the buffers hold only one or two payloads."""
    payload_count = generator.choice([1.2, 2.4, 1000, 1000])
    return {
        "model.conv_channels": channels,
        "constellation.buffer_bytes": int(payload_count * version_byte_count),
    }


def extend_impairments(settings):
    """Impair the links of stations and servers like the crosslinks."""
    entries = settings.get("links.impairments", [])
    tiers = ("station", "terrestrial") if settings["ground.stations"] else ()
    added = [
        item | {"tier": tier} for item in entries if item["tier"] == "crosslink" for tier in tiers
    ]
    return {"links.impairments": entries + added}


def draw_contact_failures(generator):
    failure_fraction, early_end_fraction = generator.choice([(0, 0), (0, 0), (0.1, 0), (0.03, 0.1)])
    return {
        "links.contact_failure_fraction": failure_fraction,
        "links.contact_early_end_fraction": early_end_fraction,
    }


def draw_carrier_fault(generator, window_s, end_s):
    """Up to three satellites or stations fail."""
    fault = {
        "kind": generator.choice(["crash", "crash", "crash", "pause", "link_outage", "partition"]),
        "at_s": generator.uniform(0, end_s),
        "targets": [generator.choice(["satellites", "satellites", "stations"])],
        "count": generator.randint(1, 3),
        "duration_s": generator.choice([0.005, 0.05, 0.6, 4, 20]) * window_s,
    }
    if fault["kind"] == "crash":
        fault["disk"] = generator.choice(fault_schedules.DISKS)
    if fault["kind"] == "link_outage" and generator.random() < 0.3:
        fault["rate_factor"] = generator.choice([0.01, 0.1])
    return fault


def draw_server_faults(generator, window_s, end_s):
    """Lose or pause up to two servers, at times over 3W apart."""
    faults, at_s = [], generator.uniform(0, 8 * window_s)
    while at_s < end_s:
        fault = {
            "kind": generator.choice(["crash", "crash", "crash", "pause", "partition"]),
            "at_s": at_s,
            "targets": generator.choice(SERVER_TARGETS),
        }
        if fault["kind"] != "crash" or generator.random() < 0.5:  # Otherwise it is replaced.
            fault["duration_s"] = generator.choice([0.01, 0.1, 1, 4]) * window_s
        if fault["kind"] == "crash":
            fault["disk"] = generator.choice(fault_schedules.DISKS)
        faults.append(fault)
        if generator.random() < 0.3:  # The trigger can come at any later time, so no fault follows.
            fault |= {"trigger": generator.choice(TRIGGERS), "jitter_s": generator.choice([0, 3])}
            break
        at_s += generator.uniform(8, 14) * window_s
    return faults


def draw_server_isolation(generator, window_s, end_s):
    """Pause, partition or disconnect the aggregator and up to three other servers or stations."""
    others = generator.sample([*(f"server-{index}" for index in range(5)), "station-0"], 3)
    return {
        "kind": generator.choice(["pause", "partition", "partition", "link_outage"]),
        "at_s": generator.uniform(0, end_s),
        "duration_s": generator.choice([0.05, 0.3, 0.9, 3]) * window_s,
        "targets": ["aggregator", *others[: generator.randrange(4)]],
    }


def draw_faults(generator, profile, window_s, end_s, killable_relay_count):
    if profile in ("fault_free", "long_routes"):
        return []
    relays = [f"relay-{relay}" for relay in range(killable_relay_count)]
    faults = [
        fault_schedules.draw_ground_fault(generator, window_s, end_s, relays)
        for _ in range(generator.randint(0, 4))
    ]
    for fault in faults:
        if fault.get("trigger", "").startswith("handoff"):
            fault["trigger"] = generator.choice(TRIGGERS)
    faults += [
        draw_carrier_fault(generator, window_s, end_s) for _ in range(generator.randint(0, 3))
    ]
    if profile in ("disks_survive", "disks_lost"):
        isolation_count = generator.randint(0, 6)
        faults += [
            draw_server_isolation(generator, window_s, end_s) for _ in range(isolation_count)
        ]
    elif profile != "within_budget" and generator.random() < 0.6:
        faults += draw_server_faults(generator, window_s, end_s)
    return faults
