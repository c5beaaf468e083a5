import csv
import math

import numpy as np
import pytest

from orbitsplit.errors import InputError
from orbitsplit.tables import parser, reader
from orbitsplit.tables.reader import read_table
from orbitsplit.tables.writer import write_table

REQUIRED = {"relay": int, "region": str, "latitude_deg": float}
OPTIONAL = {"altitude_m": float}
HEADER = "relay,region,latitude_deg\n"
CLEAN = HEADER + "0,São Tomé,0.25\n1,andes,-13.5\n"


@pytest.fixture(params=[1, parser.BLOCK_CHARACTER_COUNT], ids=["line_blocks", "one_block"])
def read_text(request, tmp_path, monkeypatch):
    """With one line per block, rows after the first reach NumPy's parser."""
    monkeypatch.setattr(parser, "BLOCK_CHARACTER_COUNT", request.param)

    def read_content(content, required=REQUIRED, **options):
        path = tmp_path / "relays.csv"
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        return read_table(path, required, OPTIONAL, **options)

    return read_content


@pytest.mark.parametrize(
    ("text", "line_numbers"),
    [
        (CLEAN, [2, 3]),
        (CLEAN.rstrip(), [2, 3]),
        ("\ufeff" + CLEAN.replace("\n", "\r\n"), [2, 3]),
        (CLEAN.replace("\n", "\r"), [2, 3]),
        (CLEAN.replace(",", "\t"), [2, 3]),
        (CLEAN.replace(",", ";"), [2, 3]),
        (CLEAN.replace(",", ";").replace(".", ","), [2, 3]),
        (CLEAN.replace(",", " , "), [2, 3]),
        (CLEAN.replace("\n", ",\n"), [2, 3]),
        (CLEAN.replace("-", "\N{MINUS SIGN}"), [2, 3]),
        (CLEAN.replace("andes", ' "andes"'), [2, 3]),
        (CLEAN.replace("1,", "1.0,"), [2, 3]),
        (CLEAN.replace(HEADER, " Relay ,REGION,Latitude (deg)\n"), [2, 3]),
        ("Survey, May\n\nsep=,\n" + CLEAN, [5, 6]),
        (HEADER + "\n0,São Tomé,0.25\n,,\n  \n1,andes,-13.5\n\n", [3, 6]),
        (HEADER + '"0","São Tomé","0,25"\n"1","andes","-13,5"\n', [2, 3]),
        ('note,latitude_deg,region,relay\n"a\nb",.25,São Tomé,0\nc,-1.35e1,andes,1\n', [2, 4]),
    ],
)
def test_saved_forms_give_the_same_table(read_text, text, line_numbers):
    table = read_text(text)
    assert table["relay"].tolist() == [0, 1]
    assert table["relay"].dtype == np.int64
    assert table["region"].tolist() == ["São Tomé", "andes"]
    assert table["latitude_deg"].tolist() == [0.25, -13.5]
    assert "altitude_m" not in table
    assert [table.get_line(index) for index in range(table.row_count)] == line_numbers


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("", "the file is empty"),
        ("relay,latitude_deg\n0,1\n", "line 1: .* has no column region"),
        ("relay,region,latitude_deg,Relay\n", "line 1: column relay is repeated"),
        ("relay,region,latitude_deg,altitude_km\n", "line 1: .* did you mean altitude_m"),
        (CLEAN + "2,alps,north\n", "line 4: latitude_deg = 'north'"),
        (CLEAN + "2,alps,nan\n", "line 4: latitude_deg = 'nan'"),
        (CLEAN + "2,alps,1e999\n", "line 4: latitude_deg = '1e999'"),
        (CLEAN + "2,alps\n", "line 4: latitude_deg is blank"),
        (CLEAN + "2, ,1\n", "line 4: region is blank"),
        (CLEAN + "2.5,alps,1\n", "line 4: relay = '2.5': expected an integer"),
        (CLEAN + "1.000,alps,1\n", "line 4: relay = '1.000'"),
        (CLEAN + "9" * 30 + ",alps,1\n", "line 4: relay = '9999"),
        (CLEAN + "2,alps,46,5\n", "line 4: 4 cells, but the header has 3"),
        (CLEAN + '2,alps,"46,5"\n', "line 4: .* on line 2 use different separators"),
        (CLEAN + '2,"alps,1\n3,alps,2\n', "line 4: invalid quoting"),
        (CLEAN + f"2,{'a' * 2000},1\n", "line 4: region exceeds the limit"),
        (HEADER + '0,alps,"1,250"\n', "line 2: latitude_deg = '1,250' is ambiguous"),
        (HEADER.replace(",", ";") + "0;alps;1.250\n", "line 2: .* is ambiguous"),
        (CLEAN.encode("cp1252"), "line 2: not UTF-8"),
        (CLEAN.encode("utf-16"), "line 1: not UTF-8"),
    ],
    ids=lambda value: ascii(value)[-40:],
)
def test_error_names_file_line_and_cause(read_text, content, expected):
    with pytest.raises(InputError, match=rf"relays\.csv.*{expected}"):
        read_text(content)


def test_later_value_resolves_an_ambiguous_separator(read_text):
    table = read_text("time_s;sensor\n1.250;1\n2.5;2\n3.125;3\n", {"time_s": float})
    assert table["time_s"].tolist() == [1.25, 2.5, 3.125]


def test_point_after_decimal_commas_is_refused(read_text):
    with pytest.raises(InputError, match=r"line 4: time_s = '1\.250'"):
        read_text("time_s;sensor\n1,5;1\n2,5;2\n1.250;3\n", {"time_s": float})


def test_blank_optional_float_is_nan(read_text):
    table = read_text("relay,region,latitude_deg,altitude_m\n0,a,1,5\n1,a,1,\n2,a,1,NA\n3,a,1\n")
    np.testing.assert_array_equal(table["altitude_m"], [5, math.nan, math.nan, math.nan])


def test_header_alone_gives_empty_columns(read_text):
    table = read_text(HEADER)
    assert table.row_count == len(table["region"]) == 0


def test_row_limit_is_exact(read_text):
    assert read_text(CLEAN, max_row_count=2).row_count == 2
    with pytest.raises(InputError, match="limit of 1 rows"):
        read_text(CLEAN, max_row_count=1)


def test_row_limit_is_checked_before_parsing(read_text):
    with pytest.raises(InputError, match="limit of 10 rows"):
        read_text(HEADER + "invalid\n" * 500, max_row_count=10)


@pytest.mark.parametrize(
    ("module", "limit"), [(reader, "MAX_BYTE_COUNT"), (parser, "MAX_COLUMN_BYTE_COUNT")]
)
def test_byte_limits(read_text, monkeypatch, module, limit):
    monkeypatch.setattr(module, limit, 20)
    with pytest.raises(InputError, match="limit of 20"):
        read_text(CLEAN)


def test_missing_file_and_directory_are_input_errors(tmp_path):
    with pytest.raises(InputError, match=r"absent\.csv: No such file"):
        read_table(tmp_path / "absent.csv", REQUIRED)
    with pytest.raises(InputError, match="not a regular file"):
        read_table(tmp_path, REQUIRED)


@pytest.mark.parametrize(("delimiter", "separator"), [(",", "."), (";", ",")])
def test_many_blocks_keep_values_and_line_numbers(tmp_path, delimiter, separator):
    row_count = 100_000
    lines = [f"{index}{separator}5{delimiter}{index}" for index in range(row_count)]
    lines.insert(70_000, "")
    path = tmp_path / "trace.csv"
    path.write_text("\n".join([f"time_s{delimiter}sensor", *lines]))
    table = read_table(path, {"time_s": float, "sensor": int})
    np.testing.assert_array_equal(table["time_s"], np.arange(row_count) + 0.5)
    np.testing.assert_array_equal(table["sensor"], np.arange(row_count))
    line_numbers = [table.get_line(index) for index in (40_000, 69_999, 70_000, 99_999)]
    assert line_numbers == [40_002, 70_001, 70_003, 100_002]


def test_written_text_is_never_a_formula(tmp_path):
    path = tmp_path / "results.csv"
    rows = [
        {"name": "=1+1", "loss": -0.5, "done": True},
        {"name": 'a,"b"\rc', "loss": None, "@layers": (8, 16)},
    ]
    write_table(path, rows)
    with path.open(newline="") as stream:
        assert list(csv.reader(stream)) == [
            ["name", "loss", "done", "'@layers"],
            ["'=1+1", "-0.5", "true", ""],
            ['a,"b"\rc', "", "", "[8, 16]"],
        ]


def test_point_in_an_ignored_column_sets_no_decimal_separator(tmp_path, monkeypatch):
    monkeypatch.setattr("orbitsplit.tables.parser.BLOCK_CHARACTER_COUNT", 1)
    path = tmp_path / "table.csv"
    path.write_text("time_s;note\n3;0.25\n4,5;0.5\n")
    column = read_table(path, {"time_s": float})["time_s"]
    assert (column.dtype, column.tolist()) == (float, [3, 4.5])


@pytest.mark.parametrize(
    "row", ["1,Total,-13.25", ",Grand total:,-13.3", ",TOTAL,", "1,Total (2),", ",Average,-6.625"]
)
def test_row_of_totals_below_the_data_is_skipped(read_text, row):
    assert read_text(f"{CLEAN}\n{row}\n")["region"].tolist() == ["São Tomé", "andes"]


def test_label_of_totals_is_found_in_an_ignored_column(read_text):
    text = "name;relay;latitude_deg\na;1;0,5\nb;2;1,5\nSumme;3;2,0\n"
    assert read_text(text, {"relay": int, "latitude_deg": float})["relay"].tolist() == [1, 2]


@pytest.mark.parametrize(
    "rows", ["2,Total,5.5\n", "1,Andes Total,-13.25\n2,alps,0.0\n", "1,Total,#REF!\n"]
)
def test_summary_label_on_other_values_is_refused(read_text, rows):
    with pytest.raises(InputError, match=r"line 4: .*Total' marks a summary row"):
        read_text(CLEAN + rows)


@pytest.mark.parametrize("name", ["summit", "totara", "total 3.wav", "mean_creek", "Sumatra"])
def test_name_that_resembles_a_summary_label_is_data(read_text, name):
    assert read_text(f"{CLEAN}2,{name},1.5\n")["region"][-1] == name
