"""The `[ground]` table."""

from collections import Counter
from typing import Annotated

from msgspec import Meta

from orbitsplit.scenario.sections.base import PositiveInteger, Section
from orbitsplit.tables.names import normalize_name

MAX_STATION_COUNT = 500


class Station(Section):
    """A ground station. It forwards between the satellites in view and the five servers."""

    name: Annotated[
        str,
        Meta(
            min_length=1,
            description="Unique among the stations. The nodes are `station-0`, `station-1`... in the order of the entries.",
        ),
    ] = "station"
    latitude_deg: Annotated[float, Meta(ge=-90, le=90, description="Of the antennas.")] = 0.0
    longitude_deg: Annotated[float, Meta(ge=-180, le=360, description="Of the antennas.")] = 0.0
    altitude_m: Annotated[float, Meta(ge=-500, le=50000, description="Of the antennas.")] = 0.0
    min_elevation_deg: Annotated[
        float, Meta(ge=0, lt=90, description="It sees satellites at or above this elevation.")
    ] = 10.0
    min_pass_s: Annotated[
        float, Meta(ge=0, le=7200, description="Shorter passes are not scheduled.")
    ] = 60.0
    antenna_count: Annotated[
        PositiveInteger | None,
        Meta(
            description="Each antenna serves one whole pass at a time, in the order of their starts. Absent: unlimited."
        ),
    ] = None


class Ground(Section):
    """[Ground stations](ground.md): the way to a ground core, or further routes to a satellite aggregator."""

    stations: Annotated[
        tuple[Station, ...],
        Meta(
            max_length=MAX_STATION_COUNT,
            description="With a contact plan, which has the passes, they supply only names and antenna counts.",
        ),
    ] = ()
    stations_path: Annotated[
        str | None,
        Meta(
            description="CSV `station,latitude_deg,longitude_deg`, optionally with the other keys of a station. It replaces `stations`."
        ),
    ] = None
    station_nodes: Annotated[
        tuple[Annotated[int, Meta(ge=0)], ...],
        Meta(
            max_length=MAX_STATION_COUNT,
            description="A numbered contact plan's nodes of station-0, station-1... Empty: the stations follow the satellites, as `export-contacts` numbers them.",
        ),
    ] = ()

    def __post_init__(self) -> None:
        for name, count in Counter(normalize_name(item.name) for item in self.stations).items():
            if count > 1:
                raise ValueError(
                    f"stations has name = {name!r} {count} times, ignoring case and spacing"
                )
        if len(set(self.station_nodes)) != len(self.station_nodes):
            raise ValueError(f"station_nodes = {list(self.station_nodes)} repeats a node number")
