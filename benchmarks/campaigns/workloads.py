"""Draws a small fleet's geography, links, model and plug-ins from a seed."""

import random
from pathlib import Path
from typing import Any

from fault_scenarios import TRIGGERS, format_toml
from harness import REPOSITORY_DIRECTORY

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "examples"
WORKLOADS = (
    "large",
    "large_top_k",
    "large_faults",
    "long",
    "scaffold",
    "counter",
    "top_k",
    "batteries",
    "ground",
    "split",
    "solar",
    "batch_norm",
    "crash_faults",
)
VERSION_COUNTS = {
    "large": 9,
    "large_top_k": 9,
    "large_faults": 9,
    "long": 60,
    "counter": 40,
    "ground": 20,
    "split": 20,
    "solar": 50,
}
LINK_PROFILES = ("fast", "slow", "lossy")


def generate_links(generator: random.Random, profile: str, is_large: bool) -> dict[str, Any]:
    """`fast` carries a payload in one message and `slow` in parts. Only `lossy` loses messages."""
    scale = 8 if is_large else 1
    relay_kbit_s = 100_000 if profile == "fast" else scale * generator.randint(20, 80)
    links: dict[str, Any] = {
        "crosslink_range_km": 9000,
        "crosslink_kbit_s": 1_000_000 if profile == "fast" else scale * generator.randint(150, 600),
        "relay_uplink_kbit_s": relay_kbit_s,
        "relay_downlink_kbit_s": 2 * relay_kbit_s,
        "satellite_uplink_kbit_s": 3 * relay_kbit_s,
        "satellite_downlink_kbit_s": 6 * relay_kbit_s,
    }
    if profile == "lossy":
        links["loss_fraction"] = generator.choice([0.01, 0.03, 0.08])
        links["duplicate_fraction"] = generator.choice([0, 0.03])
        links["contact_early_end_fraction"] = 0.05
        links["impairments"] = [
            {"tier": tier, "late_fraction": 0.03, "late_delay_s": generator.randint(2, 20)}
            for tier in generator.sample(["sensor", "relay", "crosslink"], 2)
        ]
    return links


def generate_faults(generator: random.Random) -> list[dict[str, Any]]:
    """Each kills processes that are sending or holding shared blobs."""
    faults: list[dict[str, Any]] = [
        {"targets": ["aggregator", "successor"], "trigger": generator.choice(TRIGGERS[:2])},
        {"targets": ["relays"], "fraction": 0.3, "trigger": "training_started", "every_s": 900},
        {"targets": ["relays"], "fraction": 0.3, "trigger": "acknowledged", "every_s": 1300},
    ]
    return [
        fault
        | {
            "at_s": generator.randint(100, 1500),
            "disk": generator.choice(["intact", "empty", "old"]),
            "duration_s": generator.randint(5, 200),
        }
        for fault in faults
    ]


def add_carriers(generator: random.Random, settings: dict[str, Any], has_ground_core: bool) -> None:
    """Add stations. Without a ground core, the crosslinks split the constellation into rings."""
    settings["ground"] = {
        "stations": [
            {
                "name": f"site{index}",
                "latitude_deg": generator.randint(-45, 45),
                "longitude_deg": 120 * index - generator.randint(60, 180),
                "antenna_count": generator.randint(2, 4),
            }
            for index in range(3)
        ]
    }
    settings["constellation"]["satellite_count"] = 24 if has_ground_core else 32
    settings["links"]["crosslink_topology"] = "none" if has_ground_core else "intra_plane"
    settings["round"] = {
        "aggregator_site": "ground" if has_ground_core else "satellite",
        "max_staleness_versions": "auto",
        "partial_sums": generator.random() < 0.5,
    }
    settings["faults"] = [
        {
            "kind": kind,
            "targets": [target],
            "count": 1,
            "at_s": generator.randint(500, 5000),
            "every_s": generator.randint(5000, 9000),
            "duration_s": generator.randint(100, 1500),
        }
        for kind, target in [("link_outage", "stations"), ("partition", "satellites")]
    ]


def add_solar_batteries(generator: random.Random, settings: dict[str, Any]) -> None:
    """About two days, with duty cycles, batteries that last no night, and daily link outages."""
    settings["round"]["duration_s"] = 3600
    settings["sensors"] |= {"awake_fraction": generator.choice([0.3, 0.6]), "duty_period_s": 900}
    settings["energy"] = {
        "deplete_batteries": True,
        "battery_wh": 0.05,
        "idle_mw": 10,
        "solar_mw": generator.randint(35, 60),
    }
    settings["faults"] = [
        {
            "kind": "link_outage",
            "targets": [target],
            "at_s": generator.randint(1000, 60000),
            "every_s": 86400,
            "duration_s": generator.randint(1800, 14400),
        }
        for target in ("region:area0", "region:area1", "relay-1")
    ]


def generate_settings(seed: int, workload: str, link_profile: str) -> dict[str, Any]:
    generator, is_large = random.Random(seed), workload.startswith("large")
    regions = [
        {
            "name": f"area{index}",
            "latitude_deg": generator.randint(-50, 50),
            "longitude_deg": generator.randint(-180, 180),
            "radius_km": generator.randint(30, 250),
            "relay_count": generator.randint(2, 3 if workload in ("long", "solar") else 6),
        }
        for index in range(3)
    ]
    settings: dict[str, Any] = {
        "record": {"payloads": True},
        "runtime": {"hang_timeout_s": 5, "checkpoint_interval_s": generator.choice([0.5, 2, 45])},
        "round": {"max_staleness_versions": generator.randint(1, 4)},
        "stop": {"target_macro_recall": 0, "max_versions": VERSION_COUNTS.get(workload, 12)},
        "fleet": {"sensors_per_relay": 12, "regions": regions},
        "constellation": {
            "satellite_count": 24,
            "plane_count": 4,
            "phasing": generator.randrange(4),
            "altitude_km": generator.randint(1900, 2300),
            "inclination_deg": generator.randint(50, 65),
            "first_node_longitude_deg": generator.randint(-180, 180),
        },
        "links": generate_links(generator, link_profile, is_large),
        "sensors": {"step_time_sigma": generator.choice([0, 0.4])},
        "mobility": {"mobile_fraction": 0.2, "mean_dwell_s": generator.choice([300, 3000])},
        "data": {"synthetic": {"class_count": 8, "train_clips_per_class": 60}},
        "model": {"hidden_units": [300] if is_large else []},  # 1.3 MB or 0.1 MB
        "training": {"sensors_per_round": 4, "sensor_step_s": 4, "relay_step_s": 1},
    }
    if workload == "scaffold":
        settings["training"]["algorithm_factory"] = f"{EXAMPLE_DIRECTORY}/scaffold.py:Scaffold"
        settings["strategy"] = {"optimizer": "fedavg", "weighting": "equal"}
    elif workload.endswith("top_k"):
        settings["training"] |= {
            "algorithm_factory": f"{EXAMPLE_DIRECTORY}/top_k.py:ErrorFeedback",
            "update_codec_factory": f"{EXAMPLE_DIRECTORY}/top_k.py:TopK",
            "update_codec_arguments": {"fraction": 0.6 if is_large else 0.05},
        }
        settings["strategy"] = {"optimizer": "fedavg"}
    elif workload == "counter":
        path = Path(__file__).with_name("round_counter.py")
        settings["training"]["algorithm_factory"] = f"{path}:RoundCounter"
        settings["round"] |= {"commit_rule": "buffer", "buffer_size": generator.randint(3, 5)}
    elif is_large:
        settings["strategy"] = {"optimizer": "fedavg"}  # The checker's `adaptive` takes minutes.
    elif workload == "batteries":
        settings["energy"] = {"deplete_batteries": True, "battery_wh": 0.006}
    elif workload in ("ground", "split"):
        add_carriers(generator, settings, workload == "ground")
    elif workload == "solar":
        add_solar_batteries(generator, settings)
    elif workload == "batch_norm":
        settings["model"] = {"factory": f"{EXAMPLE_DIRECTORY}/model.py:create_model"}
        settings["data"]["synthetic"]["image_shape"] = [16, 16]
        settings["training"]["algorithm_factory"] = f"{EXAMPLE_DIRECTORY}/mixup.py:Mixup"
        settings["training"]["algorithm_arguments"] = {"alpha": 0.4}
    settings["runtime"]["shared_memory"] = generator.random() < 0.8
    if workload.endswith("_faults"):
        settings["faults"] = generate_faults(generator)
    return settings


def format_settings(settings: dict[str, Any]) -> str:
    return "".join(f"{key} = {format_toml(value)}\n" for key, value in settings.items())
