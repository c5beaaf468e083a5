"""The fleet, geometry, links and scenario faults that a seed picks."""

from orbitsplit.scenario import load_scenario

FAULT_PERIOD_S = 1200  # no fault begins later
PLAN_DURATION_S = 9000
TRIGGERS = [
    "acknowledged",
    "handoff_started",
    "handoff_arrived",
    "commit_started",
    "version_published",
]


def write_contact_plan(generator, path, satellite_count, region_relays):
    """Write a ring with chords, which stays connected without any two satellites, and passes."""
    rows = ["source,destination,start_s,end_s,kbit_s"]

    def add_contact(first, second, start_s, end_s, kbit_s):
        rows.extend(
            f"{a},{b},{start_s},{end_s},{kbit_s}" for a, b in ((first, second), (second, first))
        )

    crosslink_kbit_s = generator.choice([200, 2000])
    for satellite in range(satellite_count):
        for offset in (1, 2):
            add_contact(
                f"satellite-{satellite}",
                f"satellite-{(satellite + offset) % satellite_count}",
                0,
                PLAN_DURATION_S,
                crosslink_kbit_s,
            )
    # With the long gaps, both regions lose coverage at times, and rounds close early.
    gaps_s = [-20, 0, 0, 10, 40] if generator.random() < 0.85 else [0, 40, 200, 280]
    for relays in region_relays:
        start_s, satellite = 0, generator.randrange(satellite_count)
        kbit_s = generator.choice([1.5, 8, 64])  # at the slowest, an upload spans passes
        while start_s < PLAN_DURATION_S:
            duration_s = generator.randint(70, 130)
            for relay in relays:
                add_contact(
                    f"satellite-{satellite}",
                    f"relay-{relay}",
                    start_s,
                    start_s + duration_s,
                    kbit_s,
                )
            start_s += duration_s + generator.choice(gaps_s)
            satellite = (satellite + generator.randint(1, 2)) % satellite_count
    path.write_text("\n".join(rows))


def draw_ground_fault(generator):
    fault = {"at_s": generator.uniform(0, FAULT_PERIOD_S), "count": generator.randint(1, 3)}
    kind = generator.choice(["crash", "crash", "crash", "pause", "link_outage", "move"])
    fault |= {
        "kind": kind,
        "targets": [
            "sensors" if kind == "move" else generator.choice(["relays", "relays", "sensors"])
        ],
    }
    if kind != "move":
        fault["duration_s"] = generator.choice([0.5, 5, 60, 400])
    if kind == "crash":
        fault["disk"] = generator.choice(["intact", "empty", "old"])
    if generator.random() < 0.4:
        fault |= {"trigger": generator.choice([*TRIGGERS, "training_started"]), "jitter_s": 20}
    return fault


def draw_satellite_fault(generator, satellite_count):
    kind = generator.choice(["pause", "partition", "partition", "link_outage"])
    fault = {
        "kind": kind,
        "at_s": generator.uniform(0, FAULT_PERIOD_S),
        "duration_s": generator.choice([5, 30, 90, 300]),
    }
    others = generator.sample(range(satellite_count), generator.randrange(satellite_count // 2 + 1))
    fault["targets"] = ["aggregator", *(f"satellite-{other}" for other in others)]
    if generator.random() < 0.5:
        fault |= {"trigger": generator.choice(TRIGGERS), "jitter_s": generator.choice([0, 3])}
    return fault


def draw_scenario(generator, seed, directory, is_within_budget):
    satellite_count, relay_counts = (
        generator.randint(7 if is_within_budget else 5, 12),
        [generator.randint(1, 3) for _ in range(2)],
    )
    first_count = relay_counts[0]
    write_contact_plan(
        generator,
        directory / "plan.csv",
        satellite_count,
        [range(first_count), range(first_count, sum(relay_counts))],
    )
    faults = [draw_ground_fault(generator) for _ in range(generator.randint(0, 8))]
    if not is_within_budget:
        faults += [
            draw_satellite_fault(generator, satellite_count) for _ in range(generator.randint(0, 6))
        ]
    tiers = ["sensor", "relay"] if is_within_budget else ["sensor", "relay", "crosslink"]
    impairments = [
        {
            "tier": tier,
            "late_fraction": generator.choice([0.02, 0.1]),
            "late_delay_s": generator.choice([3, 30, 200]),
        }
        for tier in tiers
        if generator.random() < 0.5
    ]
    regions = [
        {"name": f"region{index}", "latitude_deg": index, "longitude_deg": 0, "relay_count": count}
        for index, count in enumerate(relay_counts)
    ]
    return load_scenario(
        None,
        {
            "seed": seed,
            "fleet.regions": regions,
            "fleet.sensors_per_relay": 3,
            "constellation.kind": "contact_plan",
            "constellation.format": "csv",
            "constellation.path": str(directory / "plan.csv"),
            "links.loss_fraction": generator.choice([0, 0.01, 0.05]),
            "links.duplicate_fraction": generator.choice([0, 0.05]),
            "links.impairments": impairments,
            "data.synthetic": {
                "class_count": 2,
                "image_shape": [8, 8],
                "train_clips_per_class": 8,
                "test_clips_per_class": 2,
            },
            "data.species_per_relay": 2,
            "data.species_per_sensor": [1, 2],
            "data.clips_per_sensor": 4,
            "model.conv_channels": [4, 6],
            "strategy.optimizer": "fedavgm",
            "training.learning_rate": 0.001,
            "training.sensors_per_round": 2,
            "training.steps_per_round": 2,
            "training.batch_size": 2,
            "mobility.mobile_fraction": generator.choice([0, 0.5]),
            "mobility.mean_dwell_s": 100,
            "round.duration_s": generator.choice([60, 120]),
            "round.max_staleness_versions": generator.choice([0, 1, 4]),
            "round.handoff": generator.random() < 0.9,
            "stop.max_commit_gap_s": 2500,
            "runtime.cell_lookahead": generator.random() < 0.8,
            "faults": faults,
        },
    )
