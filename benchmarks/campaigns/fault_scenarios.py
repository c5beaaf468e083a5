"""Generate a scenario with a seed's own geography, links and fault times."""

import argparse
import json
import random

SATELLITE_FAULT_PERIOD_S = 1900  # Above 3W, so at most two satellites are lost within 3W.
TRIGGERS = [
    "acknowledged",
    "commit_started",
    "handoff_arrived",
    "handoff_started",
    "version_published",
]


def format_toml(value):
    if isinstance(value, dict):
        return (
            "{ " + ", ".join(f"{key} = {format_toml(item)}" for key, item in value.items()) + " }"
        )
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(value)


def generate_regions(generator, relay_count):
    """Return five regions. The first has the burst, and the last has weak uplinks."""
    regions = [
        {
            "name": f"area{index}",
            "latitude_deg": generator.choice([-1, 1]) * generator.randint(15, 52),
            "longitude_deg": generator.randint(-180, 180),
            "radius_km": generator.randint(50, 600),
            "relay_count": relay_count * percentage // 100,
        }
        for index, percentage in enumerate([40, 20, 20, 10, 10])
    ]
    regions[2]["motion"] = "balloon"
    regions[4] |= {"relay_uplink_kbit_s": 64, "exclusive_species": generator.sample(range(30), 2)}
    return regions


def generate_satellite_faults(generator):
    """Return three double crashes, a pause and a partition, in a random order."""
    faults = [
        {
            "kind": "crash",
            "trigger": generator.choice(TRIGGERS),
            "delay_s": generator.choice([0, 0, 0.5, 1, 3]),
            "targets": ["aggregator", peer],
            "disk": disk,
            "duration_s": generator.choice([5, 60, 400, 10**6]),
        }
        for peer, disk in [
            ("successor", "empty"),
            ("archive", "empty"),
            (generator.choice(["successor", "replica"]), "old"),
        ]
    ]
    faults += [
        {"kind": "pause", "targets": ["aggregator"], "duration_s": generator.randint(20, 800)},
        {
            "kind": "partition",
            "targets": generator.choice([["aggregator", "successor"], ["plane:0", "plane:1"]]),
            "duration_s": generator.randint(100, 500),
        },
    ]
    generator.shuffle(faults)
    return [
        fault | {"at_s": index * SATELLITE_FAULT_PERIOD_S + generator.randint(100, 300)}
        for index, fault in enumerate(faults)
    ]


def generate_ground_faults(generator):
    """Return repeating faults of relays and sensors, of which any number may fail."""
    faults = [
        {"kind": "crash", "targets": ["relays"], "fraction": 0.1, "disk": disk}
        for disk in ("intact", "empty", "old")
    ]
    faults[1]["trigger"] = "acknowledged"
    faults += [
        {"kind": "crash", "targets": ["sensors"], "fraction": 0.1},
        {"kind": "pause", "targets": ["relays"], "fraction": 0.1},
        {"kind": "link_outage", "targets": [f"region:area{generator.randint(1, 3)}"]},
        {"kind": "link_outage", "targets": ["region:area0"], "rate_factor": 0.5},
    ]
    for fault in faults:
        fault["duration_s"] = generator.randint(10, 900)
    faults.append(
        {"kind": "move", "targets": ["sensors"], "fraction": 0.2, "trigger": "training_started"}
    )
    return [
        fault | {"at_s": generator.randint(100, 3000), "every_s": generator.randint(2500, 5000)}
        for fault in faults
    ]


def generate_scenario(seed, relay_count, version_count, with_satellite_faults):
    """Return TOML text. 200 relays get 80 satellites and 100 sensors each."""
    generator, is_full = random.Random(seed), relay_count >= 200
    settings = {
        "seed": seed,
        "record": {"payloads": True},
        "runtime": {"hang_timeout_s": 15},
        "round": {"max_staleness_versions": generator.randint(1, 4)},
        "stop": {"target_macro_recall": 0, "max_versions": version_count},
        "fleet": {
            "sensors_per_relay": 100 if is_full else 20,
            "regions": generate_regions(generator, relay_count),
        },
        "constellation": {
            "satellite_count": 80 if is_full else generator.choice([64, 72]),
            "plane_count": 8,
            "phasing": generator.randrange(8),
            "altitude_km": generator.randint(560, 720),
            "inclination_deg": generator.randint(50, 62),
            "first_node_longitude_deg": generator.randint(-180, 180),
            "min_elevation_deg": generator.randint(10, 17),
        },
        "links": {
            "loss_fraction": generator.choice([0.005, 0.02, 0.05]),
            "duplicate_fraction": 0.03,
            "crosslink_kbit_s": generator.choice([2000, 4000, 10000]),
            "contact_failure_fraction": 0.01,
            "contact_early_end_fraction": 0.03,
            "impairments": [
                {"tier": tier, "late_fraction": 0.02, "late_delay_s": generator.randint(2, 20)}
                for tier in ("sensor", "relay", "crosslink")
            ],
        },
        "mobility": {"mobile_fraction": 0.3, "mean_dwell_s": 400, "unannounced_fraction": 0.3},
        "faults": generate_ground_faults(generator)
        + (generate_satellite_faults(generator) if with_satellite_faults else []),
    }
    return "".join(f"{key} = {format_toml(value)}\n" for key, value in settings.items())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--relays", type=int, default=60, help="a multiple of 10")
    parser.add_argument("--versions", type=int, default=20)
    parser.add_argument("--no-satellite-faults", action="store_true")
    options = parser.parse_args()
    print(
        generate_scenario(
            options.seed, options.relays, options.versions, not options.no_satellite_faults
        ),
        end="",
    )
