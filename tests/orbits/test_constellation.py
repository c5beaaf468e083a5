"""Walker geometry, and TLE and OMM files."""

import datetime
import json
import math

import numpy as np
import pytest
from sgp4.api import Satrec
from sgp4.exporter import export_omm, export_tle
from sgp4.io import fix_checksum

from orbitsplit.errors import InputError
from orbitsplit.orbits.constellation import Orbits, build_orbits, list_grid_pairs
from orbitsplit.orbits.elements import read_elements
from orbitsplit.scenario.sections.world import Constellation

SMALL = Constellation(satellite_count=6, plane_count=3)
TIMES_S = np.arange(0.0, 20_000, 1000)


def create_tle_lines():
    lines = []
    for index, element in enumerate(build_orbits(SMALL).elements):
        first, second = export_tle(element.create_propagator())
        lines.append(f"TEST-{index}")
        lines += [fix_checksum(f"{x[:2]}{index + 1:05d}{x[7:]}") for x in (first, second)]
    return lines


def create_omm_records():
    lines = create_tle_lines()
    return [
        export_omm(Satrec.twoline2rv(fix_checksum(a[:9] + "27001A  " + a[17:]), b), name)
        for name, a, b in zip(lines[::3], lines[1::3], lines[2::3], strict=True)
    ]


def load_orbits(tmp_path, text, **settings):
    path = tmp_path / "elements.txt"
    path.write_text(text, encoding="utf-8", newline="")
    return build_orbits(Constellation(kind="tle", path=str(path), **settings))


def format_csv(records):
    rows = [records[0], *(record.values() for record in records)]
    return "\n".join(",".join(map(str, row)) for row in rows)


def format_xml(records):
    segments = ("".join(f"<{k}>{v}</{k}>" for k, v in record.items()) for record in records)
    body = "".join(f"<omm><body><segment><data>{s}</data></segment></body></omm>" for s in segments)
    return (
        f'<?xml version="1.0" encoding="UTF-8"?>\n<ndm xmlns="urn:ccsds:schema:ndmxml">{body}</ndm>'
    )


def format_kvn(records):
    units = {"MEAN_MOTION": " [rev/day]", "INCLINATION": " [deg]"}
    return "\n".join(
        "CCSDS_OMM_VERS = 2.0\nCOMMENT a = b\n\n"
        + "".join(f"{key:20} = {value}{units.get(key, '')}\n" for key, value in record.items())
        for record in records
    )


@pytest.mark.parametrize(("kind", "spacing_deg"), [("walker_delta", 45), ("walker_star", 22.5)])
def test_walker_geometry(kind, spacing_deg):
    orbits = build_orbits(Constellation(kind=kind, phasing=0, first_node_longitude_deg=-170))
    latitude_deg, longitude_deg = orbits.compute_ground_tracks(np.array([0.0, 60.0]))
    assert latitude_deg[::10, 0] == pytest.approx(0, abs=0.2)
    assert (latitude_deg[::10, 1] > 2).all()
    assert longitude_deg[::10, 0] == pytest.approx(-170 + spacing_deg * np.arange(8), abs=0.2)
    assert orbits.compute_ground_tracks(TIMES_S)[0].max() == pytest.approx(53, abs=0.3)
    radius_km = np.linalg.norm(orbits.compute_positions_km(TIMES_S), axis=0)
    assert radius_km == pytest.approx(6378 + 580, abs=15)
    assert orbits.plane_index.tolist() == [index // 10 for index in range(80)]


def test_phasing_advances_each_plane():
    elements = build_orbits(Constellation(phasing=3)).elements
    assert [elements[index].mean_anomaly_deg for index in (0, 1, 10, 20)] == [0, 36, 13.5, 27]


def test_grid_links_each_satellite_to_four_nearby_ones():
    settings = Constellation(satellite_count=1584, plane_count=72, phasing=39, altitude_km=550)
    first, second = pairs = list_grid_pairs(settings)
    assert set(np.bincount(pairs.ravel())) == {4}
    position_km = build_orbits(settings).compute_positions_km(TIMES_S)
    assert np.linalg.norm(position_km[:, first] - position_km[:, second], axis=0).max() < 2000


def test_grid_of_a_star_has_no_links_across_the_seam():
    planes = list_grid_pairs(Constellation(kind="walker_star")) // 10
    assert set(planes[1] - planes[0]) == {0, 1}


@pytest.mark.parametrize(
    "format_text",
    [
        lambda lines: "\n".join(lines),
        lambda lines: "\ufeff" + "  \r\n\r\n".join(lines) + "\r\n",
        lambda lines: "My satellites\n" + "\n".join(line[:68] for line in lines),
        lambda lines: "\n".join(line for line in lines if not line.startswith("TEST")),
        lambda lines: "\n".join(line.replace(" 0000", "     ", line[0] != "T") for line in lines),
        lambda _: json.dumps(create_omm_records()),
        lambda _: format_csv(create_omm_records()),
        lambda _: format_xml(create_omm_records()),
        lambda _: format_kvn(create_omm_records()),
        lambda _: json.dumps([{k.lower(): v for k, v in r.items()} for r in create_omm_records()]),
    ],
    ids=[
        "tle",
        "windows",
        "68_columns",
        "no_names",
        "space_padded",
        "json",
        "csv",
        "xml",
        "kvn",
        "lower_case",
    ],
)
def test_every_format_gives_the_same_positions(tmp_path, format_text):
    orbits = load_orbits(tmp_path, format_text(create_tle_lines()))
    expected_km = build_orbits(SMALL).compute_positions_km(TIMES_S)
    assert orbits.compute_positions_km(TIMES_S) == pytest.approx(expected_km, abs=0.05)


@pytest.mark.parametrize(
    ("index", "edit_line", "expected"),
    [
        (4, lambda line: line.replace(" ", "\xa0"), r"line 5: column 2 .* U\+00A0"),
        (4, lambda line: " ".join(line.split()), "line 5: .*spaces were collapsed"),
        (5, lambda line: line.replace("53.0", "54.0"), "line 6: the checksum"),
        (5, lambda line: line.replace("53.0", "53.O"), r"line 6: columns 9-16 \(INCLINATION\)"),
        (5, lambda line: fix_checksum("2 00009" + line[7:]), "line 6: catalog number"),
        (5, lambda line: "", "line 5: .*line 2 does not follow"),
        (4, lambda line: "", "line 6: .*line 1 is missing"),
        (17, lambda line: line[:40], "line 18: .*truncated"),
        (17, lambda line: line + "\nTEST-6", "ends with 'TEST-6'"),
        (4, lambda line: fix_checksum(line[:18] + "25" + line[20:]), "line 5: 'TEST-1' is stale"),
        (
            5,
            lambda line: fix_checksum(line[:52] + "17.50000000" + line[63:]),
            "line 5: 'TEST-1' has decayed",
        ),
    ],
)
def test_bad_element_set_is_named(tmp_path, index, edit_line, expected):
    lines = create_tle_lines()
    lines[index] = edit_line(lines[index])
    with pytest.raises(InputError, match=f"elements.txt.*{expected}"):
        load_orbits(tmp_path, "\n".join(lines))


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ({"MEAN_MOTION": None}, "has no MEAN_MOTION"),
        ({"ECCENTRICITY": 1.5}, "ECCENTRICITY = 1.5"),
        ({"INCLINATION": math.nan}, "INCLINATION = nan"),
        ({"EPOCH": "01/02/2027"}, "EPOCH = '01/02/2027'"),
        ({"MEAN_ELEMENT_THEORY": "SGP4-XP"}, "MEAN_ELEMENT_THEORY = 'SGP4-XP'"),
        ({"EPOCH": "2026-366T00:00:00"}, "EPOCH = '2026-366"),
        ({"CENTER_NAME": "MOON"}, "CENTER_NAME = 'MOON'"),
        ({"REF_FRAME": "EME2000"}, "REF_FRAME = 'EME2000'"),
        ({"TIME_SYSTEM": "TAI"}, "TIME_SYSTEM = 'TAI'"),
        ({"NORAD_CAT_ID": 1}, "repeats catalog number 1"),
    ],
)
def test_bad_omm_record_is_named(tmp_path, change, expected):
    records = create_omm_records()
    records[2].update(change)
    with pytest.raises(InputError, match=f"record 3: 'TEST-2'.*{expected}"):
        load_orbits(tmp_path, json.dumps(records))


def test_too_few_satellites_are_refused(tmp_path):
    with pytest.raises(InputError, match="has 4 satellites"):
        load_orbits(tmp_path, "\n".join(create_tle_lines()[:12]))


def test_satellite_that_decays_later_never_returns(tmp_path, caplog):
    records = create_omm_records()
    records[2].update(MEAN_MOTION=16.0, BSTAR=0.005)
    orbits = load_orbits(tmp_path, json.dumps(records))
    is_flying = orbits.compute_positions_km(np.arange(0, 200 * 86400.0, 3000))[:, 2].any(axis=0)
    assert is_flying[0]
    assert not is_flying[is_flying.argmin() :].any()
    assert "'TEST-2' has decayed" in caplog.text


def test_published_tle_and_omm_agree_with_the_sgp4_parser(shared_directory):
    directory = shared_directory / "data/contacts/orbits"
    lines = (directory / "spire.tle").read_text().splitlines()
    start = (2461158.5, 0.25)
    expected_km = [
        Satrec.twoline2rv(*pair).sgp4(*start)[1]
        for pair in zip(lines[1::3], lines[2::3], strict=True)
    ]
    for name, tolerance_km in (("spire.tle", 1e-4), ("spire.omm.json", 0.05)):
        elements = read_elements(directory / name)
        actual_km = [element.create_propagator().sgp4(*start)[1] for element in elements]
        assert np.array(actual_km) == pytest.approx(np.array(expected_km), abs=tolerance_km)
    start_utc = datetime.datetime(2026, 4, 27)
    settings = Constellation(kind="tle", path=str(directory / "spire.tle"), start_utc=start_utc)
    assert build_orbits(settings).satellite_count == 76


@pytest.mark.parametrize(
    ("epoch", "expected"),
    [
        ("2026-117T06:30:15.25", "2026-04-27T06:30:15.25Z"),
        ("2024-366T06:30:15.123456789Z", "2024-12-31T06:30:15.123456Z"),
        ("2016-12-31T23:59:60.5", "2017-01-01T00:00:00.5Z"),
    ],
)
def test_ccsds_epoch_forms(tmp_path, epoch, expected):
    (tmp_path / "omm").write_text(json.dumps(create_omm_records()[0] | {"EPOCH": epoch}))
    assert read_elements(tmp_path / "omm")[0].epoch == datetime.datetime.fromisoformat(expected)


def test_decay_before_the_start_is_final_although_sgp4_recovers(tmp_path):
    records = create_omm_records()
    records[2].update(EPOCH="2026-07-10T19:00:00", MEAN_MOTION=15.6, BSTAR=0.005, ECCENTRICITY=0.0)
    (tmp_path / "omm").write_text(json.dumps(records))
    orbits = Orbits(read_elements(tmp_path / "omm"), np.zeros(6), SMALL.start_utc)
    assert orbits.find_decays(0) == []
    with pytest.raises(InputError, match=r"'TEST-2' has decayed .* at -\d+ s from start_utc"):
        load_orbits(tmp_path, json.dumps(records), max_element_age_days=365)


@pytest.mark.parametrize("format_text", [json.dumps, format_csv, format_xml, format_kvn])
def test_recorded_decay_date_applies(tmp_path, format_text):
    records = [record | {"DECAY_DATE": ""} for record in create_omm_records()]
    records[2]["DECAY_DATE"] = "2027-01-03"
    orbits = load_orbits(tmp_path, format_text(records))
    positions_km = orbits.compute_positions_km(np.array([1.9, 2.0]) * 86400)
    assert positions_km.any(axis=0)[1:3].tolist() == [[True, True], [True, False]]
    with pytest.raises(InputError, match=r"'TEST-2' has decayed .* -86400 s .*DECAY_DATE"):
        load_orbits(tmp_path, format_text(records), start_utc=datetime.datetime(2027, 1, 4))


def test_cached_samples_are_the_computed_positions():
    orbits = build_orbits(SMALL)
    ranges = [(-2, 40, 32), (30, 100, 32), (30, 100, 4), (0, 3000, 32), (900, 2900, 32), (5, 6, 32)]
    for first, stop, step_s in ranges:
        times_s = np.arange(first, stop, dtype=np.float64) * step_s
        expected_km = build_orbits(SMALL).compute_positions_km(times_s)
        np.testing.assert_array_equal(orbits.sample_positions_km(times_s, step_s), expected_km)
