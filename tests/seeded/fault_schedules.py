"""Random `[[faults]]` tables. `window_s` is the nominal pass window, and none begins after `end_s`."""

TRIGGERS = [
    "acknowledged",
    "handoff_started",
    "handoff_arrived",
    "commit_started",
    "version_published",
]
DISKS = ["intact", "empty", "old"]
LOSS_TARGETS = [
    ["aggregator"],
    ["aggregator", "successor"],
    ["aggregator", "replica"],
    ["aggregator", "archive"],
    ["successor"],
    ["replica", "replica"],
    ["archive", "archive"],
]


def draw_ground_fault(generator, window_s, end_s, relay_targets):
    kind = generator.choice(["crash", "crash", "crash", "pause", "link_outage", "move"])
    is_on_relays = relay_targets and kind != "move" and generator.random() < 2 / 3
    fault = {
        "kind": kind,
        "at_s": generator.uniform(0, end_s),
        "targets": relay_targets if is_on_relays else ["sensors"],
        "count": generator.randint(1, 3),
    }
    if kind != "move":
        fault["duration_s"] = generator.choice([0.005, 0.05, 0.6, 4]) * window_s
    if kind == "crash":
        fault["disk"] = generator.choice(DISKS)
    if generator.random() < 0.4:
        fault |= {"trigger": generator.choice([*TRIGGERS, "training_started"]), "jitter_s": 20}
    return fault


def draw_isolation(generator, window_s, end_s, satellite_count):
    """Pause, partition or disconnect the aggregator and up to half of the other satellites."""
    others = generator.sample(range(satellite_count), generator.randrange(satellite_count // 2 + 1))
    fault = {
        "kind": generator.choice(["pause", "partition", "partition", "link_outage"]),
        "at_s": generator.uniform(0, end_s),
        "duration_s": generator.choice([0.05, 0.3, 0.9, 3]) * window_s,
        "targets": ["aggregator", *(f"satellite-{other}" for other in others)],
    }
    if generator.random() < 0.5:
        fault |= {"trigger": generator.choice(TRIGGERS), "jitter_s": generator.choice([0, 3])}
    return fault


def draw_incident(generator, window_s, at_s):
    """Return the faults of one incident: at most two satellites crash, pause or become slow."""
    kind = generator.choice(["crash", "crash", "crash", "pause", "slow", "slow"])
    fault = {
        "kind": kind,
        "at_s": at_s,
        "targets": generator.choice(LOSS_TARGETS),
        "duration_s": generator.choice([0.01, 0.1, 1, 4]) * window_s,
    }
    if generator.random() < 0.7:
        fault |= {
            "trigger": generator.choice(TRIGGERS),
            "jitter_s": generator.choice([0, 0.005, 0.05]) * window_s,
        }
    if kind == "slow":
        return [
            fault
            | {
                "kind": "link_outage",
                "targets": generator.choice([["aggregator"], fault["targets"][:1]]),
                "rate_factor": generator.choice([0.001, 0.01, 0.1]),
                "duration_s": generator.choice([1, 4.5]) * window_s,
            }
        ]
    if kind == "crash":
        fault["disk"] = generator.choice(DISKS)
    if len(fault["targets"]) == 1 and generator.random() < 0.5:  # a loss during the recovery
        return [fault, fault | {"delay_s": generator.uniform(0, window_s / 2)}]
    return [fault]


def draw_incidents(generator, window_s, end_s):
    """Space the incidents so that most begin over 3W after the one before. `verify` exempts the rest."""
    faults, at_s = [], generator.uniform(0, 4 * window_s)
    while at_s < end_s:
        faults += draw_incident(generator, window_s, at_s)
        at_s += generator.uniform(5, 8) * window_s
    return faults


def draw_archive_losses(generator, window_s, start_s):
    """Destroy the disks of two archive holders, again and again, a little over 3W apart."""
    return {
        "at_s": start_s,
        "every_s": generator.uniform(3.4, 4) * window_s,
        "targets": ["archive", "archive"],
        "disk": "empty",
        "duration_s": generator.choice([0.1, 1.4]) * window_s,
    }
