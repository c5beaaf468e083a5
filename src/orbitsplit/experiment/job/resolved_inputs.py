"""Compares what a job derives from its input files with what it began with.

Equal settings and files do not imply that: a reader or a library may have changed since.
"""

import hashlib
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec
import numpy as np

from orbitsplit.simulation.world import World

DIGESTS_KEY = "resolved_inputs"
# The keys of run.json that have had one meaning since their first format
_COMPARED_KEYS = (
    *("satellite_count", "relay_count", "sensor_count", "region_names", "relay_regions"),
    *("relay_sensor_counts", "sensors_without_clips", "sensor_duty_cycles_us", "class_names"),
    *("station_antenna_counts", "sensor_type_indices"),
)
_ANGLE_KEYS = (
    *("relay_latitudes_deg", "relay_longitudes_deg"),
    *("station_latitudes_deg", "station_longitudes_deg"),
)
# Format 5 has no digests. These stand for its contacts and its partition.
_FORMAT_5_KEYS = ("pass_window_s", "planned_pass_counts", "class_holders")


def hash_resolved_inputs(world: World) -> dict[str, str]:
    """Return a SHA-256 for each part of the world that an input file can determine."""
    relays, dataset, partition = world.relays, world.dataset, world.partition
    sensors = world.get_phase(0).sensors  # A fork's step times follow its settings.
    contacts = world.plan.get_defining_contacts()
    parts: dict[str, Iterable[Any]] = {
        "relays": (
            *(relays.altitude_m, relays.uplink_kbit_s, relays.downlink_kbit_s),
            *(
                values
                for relay, trajectory in sorted(relays.motion.trajectories.items())
                for values in (relay, *vars(trajectory).values())
            ),
        ),
        "sensors": (sensors.kbit_s, sensors.step_us),
        "moves": (world.mobility.get_trace_digest(),),
        "labels": (dataset.train_labels, dataset.test_labels, *(dataset.validation or ())[1:]),
        "sensors' clips": (partition.offsets, partition.clip_indices, partition.times_us),
        "contacts": (contacts[name] for name in contacts.dtype.names or ()),
    }
    if partition.is_labelled is not None:
        parts["labelled clips"] = (partition.is_labelled,)
    return {name: _hash_values(values) for name, values in parts.items()}


def find_input_difference(stored: Mapping[str, Any], current: Mapping[str, Any]) -> str:
    """Return the first difference between two contents of run.json, or no text."""
    keys: tuple[str, ...] = (*_COMPARED_KEYS, *_ANGLE_KEYS)
    digests = stored.get(DIGESTS_KEY, {})
    if not digests and stored.get("initial_format_version", stored["format_version"]) == 5:
        keys += _FORMAT_5_KEYS
    for key in keys:
        if key in stored and not _is_equal(key, stored[key], current.get(key, [])):
            is_count = isinstance(stored[key], int)
            return f"{key} was {stored[key]} and is now {current[key]}" if is_count else key
    if stored.get("sensor_battery_wh") != current.get("sensor_battery_wh"):
        return "sensor_battery_wh"
    names = (name for name in digests if digests[name] != current[DIGESTS_KEY].get(name))
    return next((f"the {name}" for name in names), "")


def _is_equal(key: str, stored: Any, current: Any) -> bool:
    if key in _ANGLE_KEYS:  # Another CPU may round a generated position differently.
        return len(stored) == len(current) and np.allclose(stored, current, rtol=0, atol=1e-6)
    return msgspec.json.encode(stored) == msgspec.json.encode(current)  # A tuple equals a list.


def _hash_values(values: Iterable[Any]) -> str:
    """Floats count as float32, because another CPU may round their last bits differently."""
    digest = hashlib.sha256()
    for value in values:
        array = np.asarray("" if value is None else value)
        array = array.astype(np.float32) if array.dtype.kind == "f" else array
        digest.update(repr(array.shape).encode())
        digest.update(array.ravel().view(np.uint8).data)
    return digest.hexdigest()
