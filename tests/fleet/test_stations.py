import re

import pytest

from orbitsplit import InputError, load_scenario
from orbitsplit.fleet.stations import load_stations
from orbitsplit.scenario.sections.ground import Station

HEADER = "station,latitude_deg,longitude_deg"


def load_file(tmp_path, text):
    path = tmp_path / "stations.csv"
    path.write_text(text)
    settings = {"ground.stations_path": str(path), "round.aggregator_site": "ground"}
    return load_stations(load_scenario(None, settings))


def test_blank_cells_have_the_defaults(tmp_path):
    text = f"{HEADER},antenna_count,min_elevation_deg\nawarua,-46.5,168.4,2,\ntroll,-72,2.5,,5\n"
    assert load_file(tmp_path, text) == (
        Station(name="awarua", latitude_deg=-46.5, longitude_deg=168.4, antenna_count=2),
        Station(name="troll", latitude_deg=-72, longitude_deg=2.5, min_elevation_deg=5),
    )


def test_spreadsheet_export_gives_the_same_stations(tmp_path):
    text = "Our sites\n\nStation;Latitude (deg);Longitude (deg)\r\nawarua;-46,5;168,4\r\n;;\r\n"
    assert load_file(tmp_path, text) == load_file(tmp_path, f"{HEADER}\nawarua,-46.5,168.4\n")


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (f"{HEADER}\n", "no station rows"),
        (f"{HEADER}\na,0,0\nb,91,0\n", "line 3: latitude_deg = 91"),
        (f"{HEADER}\nPunta Arenas,0,0\npunta_arenas,1,1\n", "repeats line 2"),
        (f"{HEADER},antenna_count\na,0,0,1.5\n", "line 2: antenna_count = 1.5"),
        (f"{HEADER},antenna_count\na,0,0,0\n", "line 2: antenna_count = 0"),
        (f"{HEADER},dishes\na,0,0,1\n", "antenna_count"),
        (f"{HEADER},elevation mask\na,0,0,5\n", "min_elevation_deg"),
    ],
)
def test_invalid_file_names_the_cause(tmp_path, text, message):
    with pytest.raises(InputError, match=re.escape(message)):
        load_file(tmp_path, text)


def test_row_of_totals_is_no_station(tmp_path):
    text = f"{HEADER},antenna_count\nawarua,-46.5,168.4,2\nlong_beach,33.8,-118.1,1\n"
    assert load_file(tmp_path, f"{text}Total,-12.7,50.3,3\n") == load_file(tmp_path, text)
