"""What a seed draws: the fleet, geometry, model, links and faults of one trial."""

import itertools
import math
from dataclasses import dataclass

from tests.seeded import contact_plans, fault_schedules, ground_scenarios, split_scenarios
from tests.seeded.robust_scenarios import draw_robust_settings
from tests.seeded.season_scenarios import draw_season_settings

from orbitsplit.scenario import Scenario, load_scenario

# Profile: its share of every 200 seeds. docs/reference/testing.md describes them.
PROFILE_SHARES = {
    "within_budget": 30,
    "disks_survive": 30,
    "disks_lost": 30,
    "scheduled": 70,
    "fault_free": 28,
    "long_routes": 5,
    "orbits": 6,
    "long_job": 1,
}
# The profiles alternate, so that a short range of seeds has each in its share.
PROFILE_CYCLE = [
    profile
    for *_, profile in sorted(
        (index / share, rank, profile)
        for rank, (profile, share) in enumerate(PROFILE_SHARES.items())
        for index in range(share)
    )
]
KILL_PROFILES = ("within_budget", "disks_survive", "disks_lost")
# From this seed on, a trial has the commit rule `buffer` or `all` instead of the timer.
FIRST_COMMIT_RULE_SEED = 1_000_000_000
# From this seed on, a trial has any commit rule, more relays, weak relays and full shared budgets.
FIRST_CONTENTION_SEED = 2_000_000_000
# From this seed on, a trial has ground stations and carriers, and any commit rule.
FIRST_GROUND_SEED = 3_000_000_000
# From this seed on, the aggregator of such a trial is a satellite of a split constellation.
FIRST_SPLIT_SEED = 3_500_000_000
# From this offset on, planned contacts can fail in the trials of both ranges.
FIRST_FAILURE_OFFSET, FAILURE_PROFILES = 100_000_000, ("scheduled", "orbits", "disks_survive")
# From this offset on, they also have more relays, and partial sums.
FIRST_SUM_OFFSET = 250_000_000
# From this seed on, a trial has no stations, and sensors that differ, sleep, time out and run down.
FIRST_FIELD_SEED = 4_000_000_000
# These field trials also have seasons, idle drain and solar charging.
SEASON_SEEDS = range(4_500_000_000, 5_000_000_000)
# These trials have deadlines with almost no slack (`tight_scenarios.py`).
TIGHT_SEEDS = range(5_000_000_000, 5_200_000_000)
# From this offset into each FIRST_SUM_OFFSET seeds on, trials without partial sums have corrupt relays.
FIRST_ROBUST_OFFSET = 240_000_000
# This many seeds later, a trial is repeated with sensor types (`type_scenarios.py`).
TYPE_SEED_OFFSET = 10_000_000_000
# Likewise with unlabelled clips, and after both offsets with both (`feature_scenarios.py`).
UNLABELLED_SEED_OFFSET = 2 * TYPE_SEED_OFFSET
# Likewise for a trial on orbits, with shells and with `links.rate_factory` (`link_scenarios.py`).
SHELL_SEED_OFFSET, RATE_SEED_OFFSET = 4 * TYPE_SEED_OFFSET, 8 * TYPE_SEED_OFFSET
GROUND_TIME_FACTOR = 3  # A carried cycle takes several pass windows.
FAULT_WINDOW_COUNT = 12  # faults begin within this many pass windows
RECOVERY_WINDOW_COUNT = 80  # the contact plan continues for this many more
# model.conv_channels, and the approximate bytes of a version. A record holds four times as many.
SMALL_MODEL, LARGE_MODEL = ([4, 6], 1_700), ([16, 64], 40_000)
RECORD_SIZE_IN_VERSIONS = 4
MAX_CROSSING_S = 60  # of one link by a record
MAX_ROUTE_WINDOW_FRACTION = 0.3  # the most that a record takes across the constellation
ORBIT_WINDOW_S = 450  # approximately, in the default constellation
COMMON_SETTINGS = {
    "links.slot_ms": 500,  # also on long routes
    "fleet.sensors_per_relay": 3,
    "data.synthetic": {
        "class_count": 2,
        "image_shape": [8, 8],
        "train_clips_per_class": 8,
        "test_clips_per_class": 2,
    },
    "data.species_per_relay": 2,
    "data.species_per_sensor": [1, 2],
    "data.clips_per_sensor": 4,
    "strategy.optimizer": "fedavgm",
    "training.learning_rate": 0.001,
    "training.sensors_per_round": 2,
    "training.steps_per_round": 2,
    "training.batch_size": 2,
    "training.sensor_step_s": 4,
    "training.relay_step_s": 1,
    "mobility.mean_dwell_s": 100,
    "mobility.max_distance_km": 40_000,  # so that sensors move between the smallest regions too
    "stop.target_macro_recall": 0,
    "stop.max_versions": 10_000,
}


@dataclass(frozen=True)
class TrialSpecification:
    profile: str
    scenario: Scenario
    fault_end_s: float  # no fault begins later
    crossing_s: float  # the time that a record takes across one crosslink
    kill_fraction: float  # of a node's slots with effects, in which it is killed
    drop_fraction: float  # of messages, which vanish without the link layer's notice
    resume_s: float  # when the whole job is killed and resumed
    # False if messages are dropped or delayed for longer than any promised time allows for.
    has_time_bounds: bool
    killable_relay_count: int


def get_profile(seed):
    seed %= TYPE_SEED_OFFSET
    return "scheduled" if seed in TIGHT_SEEDS else PROFILE_CYCLE[seed % len(PROFILE_CYCLE)]


def draw_log_uniform(generator, low, high):
    return math.exp(generator.uniform(math.log(low), math.log(high)))


def draw_crossing_s(generator, window_s, diameter):
    """Draw half of the times from the top decade, where timeouts and handoffs are at risk."""
    high_s = min(MAX_CROSSING_S, MAX_ROUTE_WINDOW_FRACTION * window_s / diameter)
    return draw_log_uniform(generator, generator.choice([0.002, high_s / 10]), high_s)


def draw_ring_settings(generator, profile, path, relay_counts, window_s, end_s, draw_passes):
    """Write a contact plan to `path`. Return its settings, satellite count and crossing time."""
    satellite_count = generator.randint(
        *{
            "disks_survive": (5, 12),
            "disks_lost": (5, 12),
            "long_routes": (24, 40),
            "long_job": (12, 20),
        }.get(profile, (7, 14))
    )
    diameter = contact_plans.count_ring_diameter(satellite_count)
    channels, version_byte_count = LARGE_MODEL if window_s > 100 else SMALL_MODEL
    if profile == "long_job":
        crossing_s = generator.uniform(0.03, 0.1) * window_s / diameter
    elif profile == "long_routes" or window_s <= 100:
        crossing_s = draw_log_uniform(generator, 0.002, 0.3)
    else:
        crossing_s = draw_crossing_s(generator, window_s, diameter)
    version_kbit = version_byte_count / 125
    rows = contact_plans.format_ring(
        satellite_count, end_s, round(RECORD_SIZE_IN_VERSIONS * version_kbit / crossing_s, 3)
    )
    has_long_gaps = profile != "long_job" and generator.random() < 0.2
    gaps = contact_plans.LONG_GAPS if has_long_gaps else contact_plans.SHORT_GAPS
    # An upload takes this fraction of a pass, so the slowest often span two.
    upload_fractions = [0.002] if profile == "long_job" else [0.002, 0.02, 0.1, 0.1, 0.4]
    for first, end in itertools.pairwise(itertools.accumulate(relay_counts, initial=0)):
        kbit_s = round(version_kbit / generator.choice(upload_fractions) / window_s, 3)
        rows += draw_passes(
            generator, satellite_count, range(first, end), window_s, end_s, gaps, kbit_s
        )
    contact_plans.write_contact_plan(path, rows)
    settings = {
        "constellation.kind": "contact_plan",
        "constellation.format": "csv",
        "constellation.path": str(path),
        "model.conv_channels": channels,
    }
    return settings, satellite_count, crossing_s


def draw_orbit_settings(generator):
    """Return the default constellation's settings, satellite count and crossing time."""
    channels, version_byte_count = LARGE_MODEL
    crossing_s = draw_crossing_s(generator, ORBIT_WINDOW_S, diameter=8)
    settings = {
        "constellation.first_node_longitude_deg": generator.randrange(360),
        "links.crosslink_topology": generator.choice(["range", "range", "grid"]),
        "links.crosslink_kbit_s": RECORD_SIZE_IN_VERSIONS * version_byte_count / 125 / crossing_s,
        "model.conv_channels": channels,
    }
    return settings, 80, crossing_s


def draw_link_settings(generator, profile, window_s, has_time_bounds):
    if profile == "long_routes":
        return {
            "links.loss_fraction": generator.choice([0, 0.02, 0.1]),
            "links.duplicate_fraction": generator.choice([0.1, 0.3]),
        }
    if profile not in KILL_PROFILES and generator.random() < 0.6:
        return {}
    tiers = ["sensor", "relay"] + ([] if profile == "within_budget" else ["crosslink"])
    delays_s = [1] if has_time_bounds else [3, 0.3 * window_s, 2 * window_s]
    return {
        "links.loss_fraction": generator.choice([0, 0.01, 0.05]),
        "links.duplicate_fraction": generator.choice([0, 0.05]),
        "links.impairments": [
            {
                "tier": tier,
                "late_fraction": generator.choice([0.02, 0.1]),
                "late_delay_s": generator.choice(delays_s),
            }
            for tier in tiers
            if generator.random() < 0.5
        ],
    }


def draw_faults(generator, profile, window_s, end_s, satellite_count, killable_relay_count):
    if profile in ("fault_free", "long_routes"):
        return []
    if profile == "long_job":
        return [fault_schedules.draw_archive_losses(generator, window_s, end_s - 10 * window_s)]
    relays = [f"relay-{relay}" for relay in range(killable_relay_count)]
    faults = [
        fault_schedules.draw_ground_fault(generator, window_s, end_s, relays)
        for _ in range(generator.randint(0, 8 if profile in KILL_PROFILES else 3))
    ]
    if profile in ("scheduled", "orbits"):
        faults += fault_schedules.draw_incidents(generator, window_s, end_s)
    elif profile != "within_budget":
        faults += [
            fault_schedules.draw_isolation(generator, window_s, end_s, satellite_count)
            for _ in range(generator.randint(0, 6))
        ]
    return faults


def draw_commit_rule(generator, relay_count):
    if generator.random() < 0.4:
        return {"round.commit_rule": "all"}
    return {"round.commit_rule": "buffer", "round.buffer_size": generator.randint(1, relay_count)}


def draw_contention_settings(generator, settings, window_s):
    """Return shared budgets that carry one transfer of every relay in up to three pass windows."""
    regions = settings["fleet.regions"]
    relay_count = sum(region["relay_count"] for region in regions)
    channels, version_byte_count = LARGE_MODEL
    transfer_kbit_s = version_byte_count / 125 / window_s  # for one transfer in a pass window
    contention = {}
    if settings["model.conv_channels"] == channels:  # Control messages would fill smaller budgets.
        for direction in generator.choice([["uplink"], ["downlink"], ["uplink", "downlink"]]):
            transfer_count = max(relay_count / generator.uniform(0.3, 3), 4)
            contention[f"links.satellite_{direction}_kbit_s"] = transfer_count * transfer_kbit_s
    if "constellation.path" not in settings:  # A contact plan has its own rates for each region.
        kbit_s = transfer_kbit_s / generator.choice([0.1, 0.4])
        weak = regions[-1] | {"relay_uplink_kbit_s": kbit_s, "relay_downlink_kbit_s": kbit_s}
        contention["fleet.regions"] = [*regions[:-1], weak]
    if generator.random() < 0.6:
        contention |= draw_commit_rule(generator, relay_count)
    return contention


def draw_field_settings(generator, window_s):
    choose = generator.choice
    settings = {
        "fleet.sensors_per_relay": choose([3, 8]),
        "training.sensors_per_round": choose([2, 4]),
        "training.steps_per_round": choose([1, 2, 4]),
        "sensors.step_time_sigma": choose([0, 0.25, 0.5]),
        "sensors.rate_sigma": choose([0, 0.25, 1]),
        "mobility.unannounced_fraction": choose([0, 0.5]),
    }
    if generator.random() < 0.6:
        settings["sensors.awake_fraction"] = choose([0.3, 0.5, 0.9])
        settings["sensors.duty_period_s"] = choose([40, 0.7 * window_s, 3 * window_s])
    if generator.random() < 0.3:
        settings["round.step_timeout_s"] = choose([8, 12, 60])
    if generator.random() < 0.3:
        settings["energy.deplete_batteries"] = True
        settings["energy.battery_wh"] = draw_log_uniform(generator, 2e-4, 5e-3)
    return settings


def draw_ground_settings(generator, seed, directory, relay_counts, window_s):
    model = LARGE_MODEL if window_s > 100 else SMALL_MODEL
    scenarios = split_scenarios if seed >= FIRST_SPLIT_SEED else ground_scenarios
    if get_profile(seed) == "orbits":
        return scenarios.draw_orbit_settings(generator, model)
    end_s = GROUND_TIME_FACTOR * (FAULT_WINDOW_COUNT + RECOVERY_WINDOW_COUNT) * window_s
    return scenarios.draw_plan_settings(
        generator, directory / "plan.csv", relay_counts, window_s, end_s, model
    )


def draw_specification(
    generator, seed, directory, profile=None, draw_passes=contact_plans.draw_passes
):
    """Draw the trial of `seed`. Its contact plan, if it has a file, is written to `directory`."""
    profile = profile or get_profile(seed)
    is_beyond_budget = profile in ("disks_survive", "disks_lost")
    has_time_bounds = profile not in KILL_PROFILES or generator.random() < 0.4
    relay_counts = [generator.randint(1, 3) for _ in range(generator.choice([1, 2, 2, 3]))]
    is_on_ground = FIRST_GROUND_SEED <= seed < FIRST_FIELD_SEED
    has_contention = FIRST_CONTENTION_SEED <= seed < FIRST_FIELD_SEED
    has_partial_sums = is_on_ground and seed % (2 * FIRST_SUM_OFFSET) >= FIRST_SUM_OFFSET
    if has_contention and (not is_on_ground or has_partial_sums or generator.random() < 0.3):
        relay_counts = [count * generator.randint(2, 3) for count in relay_counts]
    if profile in KILL_PROFILES:
        window_s = generator.choice([100, 100, 450])
    elif profile in ("orbits", "long_job"):
        window_s = ORBIT_WINDOW_S
    else:
        window_s = generator.choice([100, 450, 450, 900])
    round_s = generator.choice([0.6, 1.2, 1.2, 2.5]) * window_s
    fault_end_s = (6 if profile == "long_routes" else FAULT_WINDOW_COUNT) * window_s
    if profile == "long_job" and not is_on_ground:
        relay_counts, round_s = [2], 0.4 * window_s
        fault_end_s = generator.randint(200, 400) * round_s
    if is_on_ground:
        fault_end_s *= GROUND_TIME_FACTOR
        settings = draw_ground_settings(generator, seed, directory, relay_counts, window_s)
        satellite_count = crossing_s = 0
    elif profile == "orbits":
        settings, satellite_count, crossing_s = draw_orbit_settings(generator)
    else:
        plan_end_s = fault_end_s + RECOVERY_WINDOW_COUNT * window_s
        settings, satellite_count, crossing_s = draw_ring_settings(
            generator,
            profile,
            directory / "plan.csv",
            relay_counts,
            window_s,
            plan_end_s,
            draw_passes,
        )
    # P4 presumes that half of the relays work: no protocol commits while all are killed in turn.
    killable_relay_count = (sum(relay_counts) - 1) // 2 if has_time_bounds else sum(relay_counts)
    settings |= draw_link_settings(generator, profile, window_s, has_time_bounds) | {
        "seed": seed,
        "fleet.regions": [
            {
                "name": f"region{index}",
                "latitude_deg": generator.randint(-50, 50),
                "longitude_deg": generator.randint(-179, 179),
                "relay_count": count,
            }
            for index, count in enumerate(relay_counts)
        ],
        "mobility.mobile_fraction": generator.choice([0, 0.5]),
        "round.duration_s": round_s,
        "round.max_staleness_versions": generator.choice([0, 1, 4]),
        "round.handoff": profile == "long_job" or generator.random() < 0.9,
        "stop.max_commit_gap_s": 25 * window_s,
        "runtime.cell_lookahead": generator.random() < 0.8,
    }
    arguments = (generator, profile, window_s, fault_end_s)
    if not is_on_ground:
        settings["faults"] = draw_faults(*arguments, satellite_count, killable_relay_count)
    elif seed >= FIRST_SPLIT_SEED:
        settings["faults"] = split_scenarios.draw_faults(*arguments, killable_relay_count, settings)
    else:
        settings["faults"] = ground_scenarios.draw_faults(*arguments, killable_relay_count)
        settings["round.aggregator_site"] = "ground"
        del settings["round.handoff"]
    if is_on_ground:
        settings["round.max_staleness_versions"] = generator.choice(["auto", "auto", 40, 1])
        settings["stop.max_commit_gap_s"] *= GROUND_TIME_FACTOR
        if generator.random() < 0.3:
            settings |= draw_contention_settings(generator, settings, window_s)
        settings |= ground_scenarios.extend_impairments(settings)
        if seed % (2 * FIRST_SUM_OFFSET) >= FIRST_FAILURE_OFFSET and profile in FAILURE_PROFILES:
            settings |= ground_scenarios.draw_contact_failures(generator)
        if has_partial_sums:
            settings["round.partial_sums"] = settings.get("round.commit_rule") != "buffer"
    elif seed >= FIRST_FIELD_SEED:
        settings |= draw_field_settings(generator, window_s)
        if seed in SEASON_SEEDS:
            settings |= draw_season_settings(
                generator, profile, directory, settings["fleet.regions"], window_s
            )
    elif has_contention:
        settings |= draw_contention_settings(generator, settings, window_s)
    elif seed >= FIRST_COMMIT_RULE_SEED:
        settings |= draw_commit_rule(generator, sum(relay_counts))
    if seed % FIRST_SUM_OFFSET >= FIRST_ROBUST_OFFSET and not has_partial_sums:
        settings |= draw_robust_settings(generator, settings, window_s)
    return TrialSpecification(
        profile=profile,
        scenario=load_scenario(None, COMMON_SETTINGS | settings),
        fault_end_s=fault_end_s,
        crossing_s=crossing_s,
        kill_fraction=generator.choice([0.003, 0.02, 0.06]) if profile in KILL_PROFILES else 0,
        drop_fraction=(
            generator.choice([0, 0.02, 0.1]) if is_beyond_budget and not has_time_bounds else 0
        ),
        resume_s=generator.uniform(0, 8 * fault_end_s) if is_beyond_budget else math.inf,
        has_time_bounds=has_time_bounds,
        killable_relay_count=killable_relay_count,
    )
