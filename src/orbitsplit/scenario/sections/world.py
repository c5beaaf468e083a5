"""The `[fleet]` and `[constellation]` tables."""

import datetime
from collections import Counter
from typing import Annotated, Literal

from msgspec import Meta
from msgspec.structs import replace

from orbitsplit.scenario.sections.base import Section, convert_to_utc
from orbitsplit.tables.names import normalize_name

MAX_RELAY_COUNT = 20_000
MAX_SATELLITE_COUNT = 10_000
MAX_SENSORS_PER_RELAY = 100_000
MAX_RELAY_ALTITUDE_M = 50_000
REPLICA_COUNT = 5


class Region(Section):
    """A disc over which relays are spread evenly."""

    name: Annotated[str, Meta(min_length=1, description="Unique among the regions.")] = "region"
    latitude_deg: Annotated[float, Meta(ge=-90, le=90, description="Of the centre.")] = 0.0
    longitude_deg: Annotated[float, Meta(ge=-180, le=360, description="Of the centre.")] = 0.0
    radius_km: Annotated[float, Meta(ge=0, le=10000, description="Along the ground.")] = 100.0
    relay_count: Annotated[
        int, Meta(ge=1, le=MAX_RELAY_COUNT, description="Relays in this region.")
    ] = 10
    altitude_m: Annotated[
        float,
        Meta(ge=-500, le=MAX_RELAY_ALTITUDE_M, description="Of the region's relays."),
    ] = 0.0
    sensors_per_relay: Annotated[
        int | None,
        Meta(description="Replaces `fleet.sensors_per_relay`."),
    ] = None
    sensor_kbit_s: Annotated[float | None, Meta(description="Replaces `links.sensor_kbit_s`.")] = (
        None
    )
    relay_uplink_kbit_s: Annotated[
        float | None, Meta(description="Replaces `links.relay_uplink_kbit_s`.")
    ] = None
    relay_downlink_kbit_s: Annotated[
        float | None, Meta(description="Replaces `links.relay_downlink_kbit_s`.")
    ] = None
    exclusive_species: Annotated[
        tuple[Annotated[int, Meta(ge=0)], ...],
        Meta(description="Class indices that only this region's sensors record."),
    ] = ()
    motion: Annotated[
        Literal["fixed", "balloon", "drone"],
        Meta(description="A `balloon` drifts; a `drone` has no satellite contact while landed."),
    ] = "fixed"
    drift_speed_m_s: Annotated[
        float, Meta(ge=0, le=100, description="Mean ground speed of a balloon.")
    ] = 5.0
    drift_heading_deg: Annotated[
        float,
        Meta(
            ge=0,
            le=360,
            description="Mean initial heading of a balloon, clockwise from north.",
        ),
    ] = 90.0
    flight_s: Annotated[
        float, Meta(ge=1, le=1e9, description="Time that a drone flies in each cycle.")
    ] = 1800.0
    landed_s: Annotated[
        float,
        Meta(ge=1, le=1e9, description="Time that a drone is landed in each cycle."),
    ] = 600.0

    def __post_init__(self) -> None:
        for key in ("sensor_kbit_s", "relay_uplink_kbit_s", "relay_downlink_kbit_s"):
            rate = getattr(self, key)
            if rate is not None and not 0 < rate < float("inf"):
                raise ValueError(f"{key} = {rate} of region {self.name!r} must be positive")
        sensor_count = self.sensors_per_relay
        if sensor_count is not None and not 1 <= sensor_count <= MAX_SENSORS_PER_RELAY:
            raise ValueError(
                f"sensors_per_relay = {sensor_count} of region {self.name!r} "
                f"must be between 1 and {MAX_SENSORS_PER_RELAY}"
            )


DEFAULT_REGIONS = tuple(
    Region(
        name=name,
        latitude_deg=latitude,
        longitude_deg=longitude,
        relay_count=relay_count,
    )
    for name, latitude, longitude, relay_count in (
        ("pamir", 38.6, 73.2, 60),
        ("patagonia", -41.2, -71.6, 40),
        ("tatra", 49.2, 20.0, 40),
        ("cascades", 44.3, -121.8, 35),
        ("drakensberg", -29.4, 29.3, 25),
    )
)


class Fleet(Section):
    """Relays and their sensors."""

    relay_site: Annotated[
        Literal["region", "satellite"],
        Meta(
            description="With `satellite`, the [satellites are the clients](satellite-clients.md): "
            "each has one relay and one sensor on board. It needs a ground aggregator."
        ),
    ] = "region"
    sensors_per_relay: Annotated[
        int,
        Meta(
            ge=1,
            le=MAX_SENSORS_PER_RELAY,
            description="Sensors whose home is one relay.",
        ),
    ] = 100
    regions: Annotated[
        tuple[Region, ...],
        Meta(
            description="With `relays_path`, a region of the same name supplies only rates, "
            "sensor counts, altitude, motion and exclusive species."
        ),
    ] = DEFAULT_REGIONS
    relays_path: Annotated[
        str | None,
        Meta(
            description="CSV `relay,region,latitude_deg,longitude_deg`, optionally `altitude_m`, "
            "`sensor_count` and rates named as in `[links]`."
        ),
    ] = None
    trajectory_path: Annotated[
        str | None,
        Meta(
            description="CSV `time_s,relay,latitude_deg,longitude_deg`, optionally `altitude_m` "
            "and `landed` (0 or 1). It replaces the motion of the relays that it names."
        ),
    ] = None

    def __post_init__(self) -> None:
        if not self.regions and self.relays_path is None:
            raise ValueError("regions = [] needs at least one region, or relays_path")
        for name, count in Counter(normalize_name(region.name) for region in self.regions).items():
            if count > 1:
                raise ValueError(
                    f"regions has name = {name!r} {count} times, ignoring case and spacing"
                )
        relay_count = sum(region.relay_count for region in self.regions)
        if relay_count > MAX_RELAY_COUNT:
            raise ValueError(
                f"regions has relay_count = {relay_count} in total; the limit is {MAX_RELAY_COUNT}"
            )

    def is_onboard(self) -> bool:
        return self.relay_site == "satellite"


class Shell(Section):
    """One Walker constellation of several. Satellites and planes are numbered shell by shell."""

    kind: Annotated[
        Literal["walker_delta", "walker_star"],
        Meta(description="The planes span 360 degrees (delta) or 180 (star)."),
    ] = "walker_delta"
    satellite_count: Annotated[
        int, Meta(ge=1, le=MAX_SATELLITE_COUNT, description="Of this shell.")
    ] = 80
    plane_count: Annotated[int, Meta(ge=1, description="Must divide `satellite_count`.")] = 8
    phasing: Annotated[int, Meta(ge=0, description="Walker's F.")] = 1
    altitude_km: Annotated[float, Meta(ge=200, le=40000, description="Above the equator.")] = 580.0
    inclination_deg: Annotated[float, Meta(ge=0, le=180, description="Of each plane.")] = 53.0
    first_node_longitude_deg: Annotated[
        Annotated[float, Meta(ge=-180, le=360)] | None,
        Meta(description="Of the shell's first satellite. Absent: the constellation's."),
    ] = None

    def __post_init__(self) -> None:
        _check_plane_count(self.plane_count, self.satellite_count)


def _check_plane_count(plane_count: int, satellite_count: int) -> None:
    if satellite_count % plane_count:
        raise ValueError(
            f"plane_count = {plane_count} does not divide satellite_count = {satellite_count}"
        )


class Constellation(Section):
    """The satellites, and when they are in contact."""

    kind: Annotated[
        Literal["walker_delta", "walker_star", "tle", "contact_plan"],
        Meta(
            description="Walker planes span 360 degrees (delta) or 180 (star). "
            "`tle` and `contact_plan` read `path`."
        ),
    ] = "walker_delta"
    satellite_count: Annotated[
        int,
        Meta(
            ge=1,
            le=MAX_SATELLITE_COUNT,
            description="Of a Walker constellation, or of a contact plan with numbered nodes "
            "and no `relay_nodes`. At least 5.",
        ),
    ] = 80
    plane_count: Annotated[
        int,
        Meta(ge=1, description="Orbital planes. Must divide a Walker `satellite_count`."),
    ] = 8
    phasing: Annotated[
        int,
        Meta(ge=0, description="Walker's F: planes are offset by F * 360 / T degrees."),
    ] = 1
    altitude_km: Annotated[
        float,
        Meta(ge=200, le=40000, description="Of a Walker orbit, above the equator."),
    ] = 580.0
    inclination_deg: Annotated[float, Meta(ge=0, le=180, description="Of a Walker orbit.")] = 53.0
    start_utc: Annotated[
        datetime.datetime,
        Meta(
            description="Simulated time 0, for `tle`, an ION plan, seasons and solar charging. A time without an offset is UTC."
        ),
    ] = datetime.datetime(2027, 1, 1, tzinfo=datetime.UTC)
    first_node_longitude_deg: Annotated[
        Annotated[float, Meta(ge=-180, le=360)] | None,
        Meta(
            description="The orbital phase: where satellite 0 crosses the equator northward at "
            "time 0. Absent: 0 for `world_seed` 1, and 137.5 more for each further seed."
        ),
    ] = None
    min_elevation_deg: Annotated[
        float,
        Meta(
            ge=0,
            lt=90,
            description="A relay sees satellites at or above this elevation.",
        ),
    ] = 10.0
    min_pass_s: Annotated[
        float,
        Meta(
            ge=0,
            le=7200,
            description="Shorter passes computed from orbits are not scheduled.",
        ),
    ] = 240.0
    path: Annotated[
        str | None,
        Meta(description="TLE or OMM file (`tle`), or plan file (`contact_plan`)."),
    ] = None
    format: Annotated[
        Literal["csv", "ion", "hdtn", "pycgr", "asabr"] | None,
        Meta(description="Of a contact plan. Required, because the dialects look alike."),
    ] = None
    relay_nodes: Annotated[
        tuple[Annotated[int, Meta(ge=0)], ...],
        Meta(
            description="The plan's node numbers of relay-0, relay-1...; all other nodes are "
            "satellites. Empty: satellites are 1 to `satellite_count`, and the relays follow."
        ),
    ] = ()
    buffer_bytes: Annotated[
        int,
        Meta(
            ge=1,
            description="The payloads that one satellite can store as a [carrier](ground.md#carriers). A full buffer delays uploads.",
        ),
    ] = 64_000_000
    max_element_age_days: Annotated[
        float,
        Meta(
            gt=0,
            description="Elements whose epoch is further from `start_utc` are an error.",
        ),
    ] = 30.0
    shells: Annotated[
        tuple[Shell, ...],
        Meta(
            description="Several [Walker shells](orbits.md#constellations), which replace `kind` "
            "and the Walker keys above."
        ),
    ] = ()

    def __post_init__(self) -> None:
        if self.shells and not REPLICA_COUNT <= self.count_satellites() <= MAX_SATELLITE_COUNT:
            raise ValueError(
                f"shells has satellite_count = {self.count_satellites()} in total; {REPLICA_COUNT} "
                f"replicas need at least {REPLICA_COUNT}, and the limit is {MAX_SATELLITE_COUNT}"
            )
        if self.satellite_count < REPLICA_COUNT:
            raise ValueError(
                f"satellite_count = {self.satellite_count} is too few for {REPLICA_COUNT} replicas"
            )
        is_walker = self.kind in ("walker_delta", "walker_star")
        if is_walker and not self.shells:
            _check_plane_count(self.plane_count, self.satellite_count)
        if is_walker and self.path is not None:
            raise ValueError(
                f'path = {self.path!r} needs kind = "tle" or "contact_plan", not {self.kind!r}'
            )
        if not is_walker and self.path is None:
            raise ValueError(f"kind = {self.kind!r} needs path")
        if self.kind == "contact_plan" and self.format is None:
            raise ValueError(
                'kind = "contact_plan" needs format: "csv", "ion", "hdtn", "pycgr" or "asabr"'
            )
        if len(set(self.relay_nodes)) != len(self.relay_nodes):
            raise ValueError(f"relay_nodes = {list(self.relay_nodes)} repeats a node number")

    def list_shells(self) -> list[Shell]:
        """Return the shells of a Walker constellation, each with its orbital phase if one is set."""
        if not self.shells:
            return [Shell(**{name: getattr(self, name) for name in Shell.__struct_fields__})]
        return [
            replace(shell, first_node_longitude_deg=self.first_node_longitude_deg)
            if shell.first_node_longitude_deg is None
            else shell
            for shell in self.shells
        ]

    def count_satellites(self) -> int:
        """A file can have another number."""
        return sum(shell.satellite_count for shell in self.shells) or self.satellite_count

    def get_start_utc(self) -> datetime.datetime:
        """Return `start_utc` in the UTC time zone."""
        return convert_to_utc(self.start_utc)
