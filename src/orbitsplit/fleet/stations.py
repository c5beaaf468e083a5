"""The ground stations of a scenario, from `ground.stations` or `ground.stations_path`."""

import math
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np

from orbitsplit.errors import InputError
from orbitsplit.fleet.motion import Motion
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.ground import MAX_STATION_COUNT, Station
from orbitsplit.tables.names import normalize_name
from orbitsplit.tables.parser import Table
from orbitsplit.tables.reader import read_table

_OPTIONAL_COLUMNS = ("altitude_m", "min_elevation_deg", "min_pass_s", "antenna_count")


def load_stations(scenario: Scenario) -> tuple[Station, ...]:
    if scenario.ground.stations_path is None:
        return scenario.ground.stations
    with scenario.runtime.use_reader_rules():
        return _read_stations(Path(scenario.ground.stations_path))


def _read_stations(path: Path) -> tuple[Station, ...]:
    table = read_table(
        path,
        {"station": str, "latitude_deg": float, "longitude_deg": float},
        dict.fromkeys(_OPTIONAL_COLUMNS, float),
        max_row_count=MAX_STATION_COUNT,
    )
    if table.row_count == 0:
        raise InputError(f"{path}: the file has no station rows")
    first_rows: dict[str, int] = {}
    for row, name in enumerate(table["station"].tolist()):
        if (first_row := first_rows.setdefault(normalize_name(name), row)) != row:
            raise InputError(
                f"{path}, line {table.get_line(row)}: station = {name!r} repeats line "
                f"{table.get_line(first_row)}"
            )
    return tuple(_convert_row(path, table, row) for row in range(table.row_count))


def _convert_row(path: Path, table: Table, row: int) -> Station:
    """The limits are those of the scenario's keys. A blank cell has the key's default."""
    values = {"name": table["station"][row].item()}
    for column in ("latitude_deg", "longitude_deg", *_OPTIONAL_COLUMNS):
        if column not in table or math.isnan(value := table[column][row].item()):
            continue
        values[column] = int(value) if value.is_integer() else value
        try:
            msgspec.convert(values, Station)
        except msgspec.ValidationError as error:
            cause = str(error).partition(" - at ")[0].replace("`", "").replace(" | null", "")
            raise InputError(
                f"{path}, line {table.get_line(row)}: {column} = {value:g}: {cause.lower()}"
            ) from error
    return msgspec.convert(values, Station)


def create_station_motion(stations: Sequence[Station]) -> Motion:
    positions = [(item.latitude_deg, item.longitude_deg, item.altitude_m) for item in stations]
    latitude_deg, longitude_deg, altitude_m = np.array(positions, np.float64).reshape(-1, 3).T
    zeros = np.zeros(len(stations))
    return Motion(latitude_deg, longitude_deg, altitude_m, *(zeros,) * 5, trajectories={})
