"""The ground stations of a scenario, from `ground.stations` or `ground.stations_path`."""

import math
from pathlib import Path

import msgspec

from orbitsplit.errors import InputError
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
