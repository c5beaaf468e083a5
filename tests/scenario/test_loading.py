import datetime
from pathlib import Path

import numpy as np
import pytest
from tests.user_code.factory_loading import load_factory

from orbitsplit.errors import InputError
from orbitsplit.scenario import (
    Scenario,
    apply_overrides,
    format_scenario,
    list_input_files,
    load_scenario,
)


def test_empty_file_gives_the_defaults(write_file):
    assert load_scenario(write_file("job.toml")) == load_scenario(None) == Scenario()


def test_world_seed_defaults_to_seed():
    assert load_scenario(None, {"seed": 7}).get_world_seed() == 7
    assert load_scenario(None, {"seed": 7, "world_seed": 0}).get_world_seed() == 0


def test_bases_merge_tables_and_replace_arrays(write_file):
    write_file("a/first.toml", "seed = 3\n[model]\ncut = 2\nconv_channels = [4, 4, 4]")
    write_file("a/second.toml", 'base = "first.toml"\nmodel.conv_channels = [8, 8]')
    scenario = load_scenario(write_file("b/job.toml", 'base = "../a/second.toml"\nseed = 4'))
    assert (scenario.seed, scenario.model.cut, scenario.model.conv_channels) == (4, 2, (8, 8))


def test_table_and_scalar_replace_each_other():
    scenario = load_scenario(None, ["data.clips_per_sensor={median=24, sigma=1.5}"])
    assert scenario.data.clips_per_sensor.median == 24
    assert apply_overrides(scenario, ["data.clips_per_sensor=8"]).data.clips_per_sensor == 8


def test_paths_are_relative_to_their_source(write_file, tmp_path, monkeypatch):
    expected = {
        "data.path": write_file("a/calls.npz"),
        "model.factory": write_file("b/model.py"),
        "mobility.trace_path": write_file("c/trace.csv"),
    }
    write_file("a/base.toml", 'data.path = "calls.npz"\nstrategy.factory = "package.rule:build"')
    write_file("b/job.toml", 'base = "../a/base.toml"\nmodel.factory = "model.py:build"')
    monkeypatch.chdir(tmp_path / "c")
    scenario = load_scenario("../b/job.toml", ["mobility.trace_path=trace.csv"])
    assert list_input_files(scenario) == expected
    assert scenario.model.factory == f"{expected['model.factory']}:build"
    assert scenario.strategy.factory == "package.rule:build"


def test_empty_path_removes_the_missing_file_of_a_base(write_file):
    path = write_file("job.toml", 'data.path = "absent.npz"')
    assert load_scenario(path, ["data.path="]).data.path is None


def test_base_cycle_is_refused(write_file):
    write_file("a.toml", 'base = "b.toml"')
    with pytest.raises(InputError, match=r"cycle .*b\.toml -> .*a\.toml -> .*b\.toml"):
        load_scenario(write_file("b.toml", 'base = "./a.toml"'))


def test_error_names_the_file_that_set_the_value(write_file):
    write_file("base.toml", "model.cut = -1")
    path = write_file("job.toml", 'base = "base.toml"\nmodel.hidden_units = [4]')
    with pytest.raises(InputError, match=r"^\S*base\.toml: model\.cut = -1: expected integer >= 0"):
        load_scenario(path)
    assert load_scenario(path, ["model.cut=2"]).model.cut == 2


def test_conflict_names_both_sources(write_file):
    path = write_file("job.toml", "constellation.plane_count = 10")
    with pytest.raises(InputError, match=r"job\.toml and --set: constellation\.plane_count = 10"):
        load_scenario(path, ["constellation.satellite_count=64"])


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("[training]\nlearning_rat = 0.1", "training.learning_rat = 0.1: unknown key"),
        ("[training]\nlearning_rat = 0.1", "did you mean learning_rate?"),
        ("[trainig]\nbatch_size = 4", "did you mean training?"),
        ("batch_size = 4", "did you mean training.batch_size?"),
        ("[stop]\nseed = 4", "before the first [table] header"),
        ("[grid]\nseed = [1]", "belongs in a sweep file"),
        ("fleet.regions = [{ nam = 'a' }]", 'fleet.regions[0].nam = "a": unknown key'),
        ("seed = 1.5", "seed = 1.5: expected integer"),
        ("seed = true", "seed = true: expected integer"),
        ("seed = -1", "seed = -1: expected integer >= 0"),
        ("seed = 99999999999999999999", "64-bit"),
        ("seed = { value = 1 }", "seed = { value = 1 }: expected integer"),
        ("stop = 3", "stop = 3: expected table"),
        ("stop.max_time_s = 0", "stop.max_time_s = 0: expected number > 0"),
        ("stop.max_time_s = 1e300", "exceeds the limit"),
        ("links.sensor_kbit_s = inf", "links.sensor_kbit_s = inf: expected a finite number"),
        ("round.duration_s = nan", "round.duration_s = nan: expected a finite number"),
        ("model.conv_channels = [8, 0]", "model.conv_channels[1] = 0: expected"),
        ("strategy.optimizer = 'adam'", '"fedadam"'),
        ("constellation.satellite_count = 4", "constellation.satellite_count = 4"),
        ("data.path = 'absent.npz'", 'absent.npz": no such file'),
        ("data.partition_path = '.'", "not a regular file"),
        ("model.factory = 'model.py'", 'model.factory = "model.py": expected "module:function"'),
        ("model.factory = 'absent.py:build'", "no such file"),
        ("base = 'absent.toml'", 'base = "absent.toml": no such file'),
        ("base = 3", "base = 3: expected the path"),
        ("[faults]\nkind = 'crash'", "[[faults]]"),
        ("seed = 1\ndata.path = \u201ca.npz\u201d", "line 2: invalid TOML"),
        ("data.path = \u201ca.npz\u201d", "replace typographic quotes"),
        ("seed =\u00a01", "non-breaking"),
        ("training.learning_rate = 0,05", "decimal point"),
        ("round.handoff = True", "lower case"),
        ('data.path = "C:\\data\\calls.npz"', "write paths with /"),
        ("strategy.optimizer = fedavg", "double quotes"),
        ("model.conv_channels = [8,", "invalid TOML"),
        ("seed = 1\n# Z\u00fcrich".encode("cp1252"), "line 2: not UTF-8"),
        pytest.param("seed = " + "[" * 5000, "invalid TOML", id="deep_nesting"),
        pytest.param("#" * (4 * 2**20 + 1), "exceeds the limit", id="large_file"),
    ],
)
def test_error_names_file_key_and_value(write_file, content, expected):
    path = write_file("job.toml", content)
    with pytest.raises(InputError) as caught:
        load_scenario(path)
    assert str(caught.value).startswith(str(path))
    assert expected in str(caught.value)


def test_missing_scenario_is_an_input_error(tmp_path):
    with pytest.raises(InputError, match=r"absent\.toml: No such file"):
        load_scenario(tmp_path / "absent.toml")


def test_byte_order_mark_and_crlf_are_accepted(write_file):
    scenario = load_scenario(write_file("job.toml", "\ufeffseed = 5\r\n[model]\r\ncut = 2\r\n"))
    assert (scenario.seed, scenario.model.cut) == (5, 2)


def test_date_means_midnight_utc():
    overrides = ["constellation.kind=tle", f"constellation.path={__file__}"]
    scenario = load_scenario(None, [*overrides, "constellation.start_utc=2027-03-04"])
    assert scenario.constellation.start_utc == datetime.datetime(2027, 3, 4, tzinfo=datetime.UTC)


def test_string_overrides():
    scenario = load_scenario(
        None,
        [
            "seed=8",
            "seed = 9",
            "strategy.optimizer=fedavg",
            "round.handoff=false",
            "model.conv_channels=[4, 8]",
            "fleet.regions.0.name=a=b",
            "fleet.regions[1].relay_count=3",
        ],
    )
    assert (scenario.seed, scenario.strategy.optimizer) == (9, "fedavg")
    assert (scenario.round.handoff, scenario.model.conv_channels) == (False, (4, 8))
    assert (scenario.fleet.regions[0].name, scenario.fleet.regions[1].relay_count) == ("a=b", 3)


def test_overrides_accept_python_literals():
    scenario = load_scenario(None, ["round.handoff=False", "training.learning_rate=.1"])
    assert (scenario.round.handoff, scenario.training.learning_rate) == (False, 0.1)


def test_python_overrides(write_file):
    data_path = write_file("calls.npz")
    original = load_scenario(None, {"seed": np.int64(4), "model": {"cut": 2}})
    changed = apply_overrides(
        original, {"model.cut": None, "model.hidden_units": (8,), "data.path": data_path}
    )
    assert (changed.seed, changed.model.cut, changed.model.hidden_units) == (4, 1, (8,))
    assert Path(changed.data.path) == data_path
    assert original.model.cut == 2


@pytest.mark.parametrize(
    ("override", "expected"),
    [
        ("seed", "expected KEY=VALUE"),
        ("=1", "expected KEY=VALUE"),
        ("sead=1", "did you mean seed"),
        ("seed=one", 'seed = "one": expected integer'),
        ("seed=1\nworld_seed=2", "expected integer"),
        ("model.conv_channels=[4,", "invalid TOML value"),
        ("fleet.regions.9.relay_count=1", "array of length 5"),
        ("model.0=1", "model is not an array"),
        ("model..cut=1", "unknown key"),
    ],
)
def test_invalid_override(override, expected):
    with pytest.raises(InputError, match=f"^--set.*{expected}"):
        load_scenario(None, [override])


def test_formatted_scenario_loads_equal_from_another_directory(write_file):
    write_file("a/calls.npz")
    write_file("a/fleet.tle")
    path = write_file(
        "a/job.toml",
        """
        world_seed = 0
        constellation.kind = "tle"
        constellation.path = "fleet.tle"
        constellation.start_utc = 2027-05-06T07:08:09.5+02:00
        data = { path = "calls.npz", clips_per_sensor = { median = 24, sigma = 1.2 } }
        fleet.regions = [{ name = 'Z\u00fcrich "\\\\east"', relay_uplink_kbit_s = 0.1 }]
        links.impairments = [{ tier = "sensor", loss_fraction = 1e-7 }]
        faults = [{ targets = ["plane:1"], duration_s = 5 }, { trigger = "acknowledged" }]
        """,
    )
    scenario = load_scenario(path)
    text = format_scenario(scenario)
    reloaded = load_scenario(write_file("b/resolved.toml", text))
    assert reloaded == scenario
    assert format_scenario(reloaded) == text


@pytest.mark.parametrize("name", ["lab", "faults", "burst", "tenfold"])
def test_shared_scenarios_round_trip(shared_directory, write_file, name):
    scenario = load_scenario(shared_directory / "scenarios" / f"{name}.toml")
    assert load_scenario(write_file("resolved.toml", format_scenario(scenario))) == scenario


def test_factories_with_the_same_file_name_stay_distinct(write_file):
    paths = [write_file(f"{value}/rule.py", f"def build(): return {value}") for value in (1, 2)]
    assert [load_factory(f"{path}:build")() for path in paths] == [1, 2]
    assert load_factory(f"{paths[0]}:build") is load_factory(f"{paths[0]}:build")
    assert load_factory("pathlib:Path") is Path


@pytest.mark.parametrize(
    ("source", "expected"),
    [("build = 1", "defines no function"), ("def build(", "SyntaxError"), ("1 / 0", "ZeroDiv")],
)
def test_invalid_factory_file(write_file, source, expected):
    with pytest.raises(InputError, match=rf"rule\.py:build.*{expected}"):
        load_factory(f"{write_file('rule.py', source)}:build")
