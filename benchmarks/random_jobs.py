"""Random jobs of a few seconds each, with the features that change what `plan` must forecast."""

import datetime
import json
import math
import random
from typing import Any

START = datetime.datetime(2027, 1, 1, tzinfo=datetime.UTC)
STATIONS = ((38.7, -4.2), (-52.9, -70.9), (47.9, 11.1), (-29.0, 115.3), (19.0, -155.7))


def draw_settings(seed: int) -> list[str]:
    """Return the overrides of lab.toml for the job `seed`."""
    generator = random.Random(seed)
    settings = {"seed": seed} | _draw_fleet(generator)
    relay_count = sum(region["relay_count"] for region in settings["fleet.regions"])
    has_carriers = generator.random() < 0.4
    rule = generator.choice(["timer", "timer", "buffer", "all"])
    settings["round.commit_rule"] = rule
    if rule == "buffer":
        settings["round.buffer_size"] = generator.randint(1, max(relay_count // 2, 1))
    elif rule == "timer":
        settings["round.duration_s"] = generator.choice([120, 480, 480, 900])
    if has_carriers:
        stations = generator.sample(STATIONS, generator.randint(2, 4))
        settings["ground.stations"] = [
            {"name": f"station{index}", "latitude_deg": latitude, "longitude_deg": longitude}
            for index, (latitude, longitude) in enumerate(stations)
        ]
        settings["links.crosslink_topology"] = generator.choice(["none", "intra_plane"])
        if settings["links.crosslink_topology"] == "none" or generator.random() < 0.5:
            settings["round.aggregator_site"] = "ground"
        settings["round.max_staleness_versions"] = "auto"
    if generator.random() < 0.25:
        settings["strategy.aggregation"] = generator.choice(["median", "trimmed_mean"])
    settings |= _draw_sensors(generator)
    settings["stop.max_versions"] = generator.randint(10, 60) * (2 if rule == "buffer" else 1)
    settings["stop.max_time_s"] = generator.randint(8_000, 40_000)
    settings["runtime.checkpoint_interval_s"] = generator.choice([2, 2, 45])
    if generator.random() < 0.25:
        settings["model.hidden_units"] = [generator.choice([256, 1024])]
    return [f"{key}={_format_value(value)}" for key, value in settings.items()]


def _draw_fleet(generator: random.Random) -> dict[str, Any]:
    regions = [
        {
            "name": f"region{index}",
            "latitude_deg": round(generator.uniform(-50, 50), 1),
            "longitude_deg": round(generator.uniform(-180, 180), 1),
            "relay_count": round(math.exp(generator.uniform(0.5, 3.2))),
        }
        for index in range(generator.randint(1, 4))
    ]
    sensor_count = generator.choice([2, 4, 10])
    settings = {
        "fleet.regions": regions,
        "fleet.sensors_per_relay": sensor_count,
        "training.sensors_per_round": generator.randint(1, min(sensor_count, 4)),
        "training.learning_rate": 0.005,
        "training.sensor_step_s": generator.choice([1, 4, 20]),
        "model.conv_channels": generator.choice([[4, 8], [8, 16, 16], [16, 32, 64]]),
        "data.synthetic.train_clips_per_class": 20,
        "data.synthetic.test_clips_per_class": 4,
        "data.synthetic.image_shape": [16, 16],
    }
    if generator.random() < 0.4:
        settings["constellation.satellite_count"] = 40
        settings["constellation.plane_count"] = 5
        settings["constellation.altitude_km"] = 1200
        settings["links.crosslink_range_km"] = 7000
    return settings


def _draw_sensors(generator: random.Random) -> dict[str, Any]:
    settings: dict[str, Any] = {}
    if generator.random() < 0.3:
        settings["training.local_epochs"] = generator.randint(1, 2)
        settings["data.clips_per_sensor"] = {"median": 16, "sigma": generator.choice([0.5, 1.0])}
    if generator.random() < 0.25:
        start = START + datetime.timedelta(hours=generator.randint(0, 2))
        end = start + datetime.timedelta(hours=generator.choice([2, 12, 72]))
        settings["data.seasons"] = [{"start_utc": start, "end_utc": end}]
    if generator.random() < 0.2:
        settings["sensors.awake_fraction"] = generator.choice([0.05, 0.2, 0.5])
    if generator.random() < 0.25:
        settings["energy.deplete_batteries"] = True
        settings["energy.battery_wh"] = generator.choice([0.002, 0.005, 0.02])
        if generator.random() < 0.5:
            settings["energy.solar_mw"] = generator.choice([1, 10])
            settings["energy.idle_mw"] = 0.1
    return settings


def _format_value(value: Any) -> str:
    """Return `value` as TOML."""
    if isinstance(value, dict):
        return "{" + ", ".join(f"{k} = {_format_value(item)}" for k, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(_format_value, value)) + "]"
    return value.isoformat() if isinstance(value, datetime.datetime) else json.dumps(value)
