"""The relays of a scenario: generated on the regions' discs, or read from `fleet.relays_path`."""

import dataclasses
import math
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from orbitsplit.attributes import InlineAttributes
from orbitsplit.fleet.geodesy import (
    MEAN_RADIUS_KM,
    FloatArray,
    IntArray,
    compute_destination,
    wrap_longitude,
)
from orbitsplit.fleet.motion import Motion, Trajectory
from orbitsplit.fleet.regions import match_regions
from orbitsplit.fleet.relay_files import RATE_COLUMNS, read_relays, read_trajectories
from orbitsplit.records.node_table import NodeTable
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.world import Region
from orbitsplit.tables.names import normalize_name

GOLDEN_ANGLE_DEG = 180 * (3 - math.sqrt(5))
BALLOON_SPEED_SPREAD = 0.25
BALLOON_HEADING_SPREAD_DEG = 20.0
_POSITION_STREAM = int.from_bytes(b"relay-positions")
_MOTION_STREAM = int.from_bytes(b"relay-motion")


@dataclasses.dataclass(frozen=True)
class Relays(InlineAttributes):
    """Each array has one entry per relay. Positions are those at time 0."""

    count: int
    regions: tuple[Region, ...]
    region_names: tuple[str, ...]
    region_index: IntArray
    latitude_deg: FloatArray
    longitude_deg: FloatArray
    altitude_m: FloatArray
    sensor_count: IntArray
    uplink_kbit_s: FloatArray
    downlink_kbit_s: FloatArray
    sensor_kbit_s: FloatArray
    motion: Motion

    def create_node_table(
        self, satellite_count: int, station_count: int = 0, has_ground_core: bool = False
    ) -> NodeTable:
        counts = (satellite_count, self.count, int(self.sensor_count.sum()), station_count)
        return NodeTable(*counts, "ground" if has_ground_core else "connected")


def build_relays(scenario: Scenario) -> Relays:
    """Build the relays. A value comes from the relay's row, else its region, else the scenario."""
    fleet, seed = scenario.fleet, scenario.get_world_seed()
    labels: list[str] = []
    if fleet.relays_path is None:
        regions = fleet.regions
        region_index = np.repeat(np.arange(len(regions)), [r.relay_count for r in regions])
        columns = _generate_positions(regions, seed)
    else:
        with scenario.runtime.use_reader_rules():
            labels, names, columns = read_relays(Path(fleet.relays_path))
        index_by_name = {name: index for index, name in enumerate(dict.fromkeys(names))}
        regions = match_regions(scenario, list(index_by_name))
        region_index = np.array([index_by_name[name] for name in names])

    def resolve_column(column: str, region_key: str, default: float) -> FloatArray:
        region_values = [getattr(region, region_key) for region in regions]
        values = np.array([default if v is None else v for v in region_values], np.float64)
        from_file = columns.get(column, np.nan)
        return np.where(np.isnan(from_file), values[region_index], from_file)

    altitude_m = resolve_column("altitude_m", "altitude_m", 0)
    sensor_count = resolve_column("sensor_count", "sensors_per_relay", fleet.sensors_per_relay)
    rates = {key: resolve_column(key, key, getattr(scenario.links, key)) for key in RATE_COLUMNS}
    trajectories: dict[int, Trajectory] = {}
    if fleet.trajectory_path is not None:
        relay_by_label = {normalize_name(label): relay for relay, label in enumerate(labels)}
        with scenario.runtime.use_reader_rules():
            trajectories = read_trajectories(
                Path(fleet.trajectory_path), relay_by_label, altitude_m
            )
    coordinates = (columns["latitude_deg"], wrap_longitude(columns["longitude_deg"]), altitude_m)
    motion = _build_motion(regions, region_index, coordinates, trajectories, seed)
    latitude_deg, longitude_deg, altitude_m = (values.copy() for values in coordinates)
    moved = list(trajectories)
    initial = motion.compute_coordinates(np.zeros(1))
    latitude_deg[moved], longitude_deg[moved], altitude_m[moved] = (v[moved, 0] for v in initial)
    return Relays(
        count=len(region_index),
        regions=regions,
        region_names=tuple(region.name for region in regions),
        region_index=region_index,
        latitude_deg=latitude_deg,
        longitude_deg=longitude_deg,
        altitude_m=altitude_m,
        sensor_count=sensor_count.astype(np.int64),
        uplink_kbit_s=rates["relay_uplink_kbit_s"],
        downlink_kbit_s=rates["relay_downlink_kbit_s"],
        sensor_kbit_s=rates["sensor_kbit_s"],
        motion=motion,
    )


def _generate_positions(regions: Sequence[Region], seed: int) -> dict[str, FloatArray]:
    """Put one relay in each of a disc's equal-area rings, successive ones a golden angle apart."""
    positions = []
    for index, region in enumerate(regions):
        generator = np.random.default_rng([seed, _POSITION_STREAM, index])
        rings = np.arange(region.relay_count)
        heading_deg = generator.uniform(0, 360) + rings * GOLDEN_ANGLE_DEG
        area_fraction = (rings + generator.random(region.relay_count)) / region.relay_count
        half_chord = np.sqrt(area_fraction) * math.sin(region.radius_km / MEAN_RADIUS_KM / 2)
        distance_km = 2 * MEAN_RADIUS_KM * np.arcsin(half_chord)
        positions.append(
            compute_destination(region.latitude_deg, region.longitude_deg, heading_deg, distance_km)
        )
    latitude_deg, longitude_deg = np.concatenate(positions, axis=1)
    return {"latitude_deg": latitude_deg, "longitude_deg": longitude_deg}


def _build_motion(
    regions: Sequence[Region],
    region_index: IntArray,
    coordinates: tuple[FloatArray, FloatArray, FloatArray],
    trajectories: dict[int, Trajectory],
    seed: int,
) -> Motion:
    settings = [
        (
            region.drift_speed_m_s * (region.motion == "balloon"),
            region.drift_heading_deg,
            region.flight_s,
            region.landed_s * (region.motion == "drone"),
        )
        for region in regions
    ]
    speed_m_s, heading_deg, flight_s, landed_s = np.array(settings, np.float64)[region_index].T
    generator = np.random.default_rng([seed, _MOTION_STREAM])
    speed_draw, heading_draw, phase_draw = generator.uniform(-1, 1, (len(region_index), 3)).T
    return Motion(
        *coordinates,
        speed_m_s=speed_m_s * (1 + BALLOON_SPEED_SPREAD * speed_draw),
        heading_deg=heading_deg + BALLOON_HEADING_SPREAD_DEG * heading_draw,
        flight_s=flight_s,
        landed_s=landed_s,
        takeoff_s=(flight_s + landed_s) * phase_draw / 2,
        trajectories=trajectories,
    )
