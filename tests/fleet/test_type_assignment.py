"""Which sensor has which type, what that changes, and the types that are refused."""

from pathlib import Path

import numpy as np
import pytest

from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.preview.job import preview_scenario
from orbitsplit.experiment.analysis.preview.text import format_preview
from orbitsplit.fleet.power import WATT_HOUR_NJ
from orbitsplit.fleet.sensor_types import apportion_sensors
from orbitsplit.protocol.training.stragglers import describe_stragglers
from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.world import build_world

SCENARIOS = Path(__file__).parents[1] / "scenarios"
NAMED_MODEL = f"{Path(__file__).parents[1]}/oracle/typed_models.py:NamedModel"
STEP_MFLOP = {1: 0.096768, 2: 0.352512}  # of tiny.toml, by cut
OLD, NEW = {"name": "old", "fraction": 0.6}, {"name": "new model", "fraction": 0.4}
UNWEIGHTED = [{"name": "old"}, {"name": "new model"}]


@pytest.fixture
def load_tiny(tmp_path):
    def load(types, text=None, overrides=()):
        settings = {"sensors.types": types}
        if text:
            (tmp_path / "sensors.csv").write_text(text)
            settings["sensors.path"] = str(tmp_path / "sensors.csv")
        return load_scenario(SCENARIOS / "tiny.toml", settings | dict(overrides))

    return load


@pytest.mark.parametrize(
    ("sensor_count", "fractions", "expected"),
    [
        (8, [0.6, 0.4], [5, 3]),
        (3, [0.5, 0.5], [2, 1]),
        (10, [0.35, 0.1, 0.55], [4, 1, 5]),
        (100, [0.29, 0.71], [29, 71]),
        (4, [0.333333, 0.333333, 0.333334], [1, 1, 2]),
        (5, [0, 1], [0, 5]),
        (0, [0.5, 0.5], [0, 0]),
    ],
)
def test_largest_remainders_get_the_rest(sensor_count, fractions, expected):
    assert apportion_sensors(sensor_count, fractions) == expected


def test_each_relay_has_the_fractions(load_tiny):
    world = build_world(load_tiny([OLD, NEW], None, {"fleet.regions.1.sensors_per_relay": 3}))
    assert world.sensors.type_index.tolist() == ([0] * 5 + [1] * 3) * 3 + [0, 0, 1] * 3


def test_row_overrides_type_then_region_then_fleet(load_tiny):
    new = NEW | {"cut": 2, "mflop_s": 0.1, "kbit_s": 7, "battery_wh": 3}
    text = (
        "Sensor;Type;sensor_step_s;sensor_mflop_s;sensor_kbit_s;battery_wh\n"
        "0; New_Model ;;;;\n1;;;0.2;;\n5;;9;;11;13\n6;;;0.2;;\n7;OLD;;;;\n"
    )
    world = build_world(load_tiny([OLD, new], text, {"fleet.regions.0.sensor_kbit_s": 50}))
    columns = world.sensors.step_us / 1e6, world.sensors.kbit_s
    traits = np.stack([*columns, world.power.capacities_nj / WATT_HOUR_NJ], axis=1)
    expected = {
        0: (STEP_MFLOP[2] / 0.1, 7, 3),
        1: (STEP_MFLOP[1] / 0.2, 50, 10),
        2: (4, 50, 10),
        5: (9, 11, 13),
        6: (STEP_MFLOP[2] / 0.2, 7, 3),
        7: (4, 50, 10),
        40: (4, 100, 10),
        47: (STEP_MFLOP[2] / 0.1, 7, 3),
    }
    np.testing.assert_allclose(traits[list(expected)], list(expected.values()))


def test_spreads_apply_around_the_type(load_tiny):
    sigmas = {"sensors.step_time_sigma": 0.3, "sensors.rate_sigma": 0.5}
    plain = build_world(load_tiny(None, None, sigmas)).sensors
    types = [OLD, NEW | {"mflop_s": STEP_MFLOP[1] / 2, "kbit_s": 10}]
    typed = build_world(load_tiny(types, None, sigmas)).sensors
    is_new = typed.type_index == 1
    np.testing.assert_allclose(typed.step_us, plain.step_us * np.where(is_new, 0.5, 1), atol=1)
    np.testing.assert_allclose(typed.kbit_s, plain.kbit_s * np.where(is_new, 0.1, 1))


def test_own_speed_ranks_the_cuts_by_their_arithmetic(load_tiny):
    """With `sensor_step_s` in the file, the deeper cut would only send less, and seem faster."""
    text = "sensor,sensor_mflop_s\n" + "".join(f"{sensor},0.01\n" for sensor in range(48))
    worlds = [build_world(load_tiny(None, text, {"model.cut": cut})) for cut in (1, 2)]
    assert [set(world.sensors.step_us.tolist()) for world in worlds] == [{9_676_800}, {35_251_200}]
    assert worlds[0].timing.training_us < worlds[1].timing.training_us / 2


def test_plan_shows_the_step_times_of_the_sensors(load_tiny):
    def format_plan(last_step_s):
        rows = [f"{sensor},{1 if sensor else last_step_s}\n" for sensor in range(48)]
        return format_preview(
            preview_scenario(load_tiny(None, "sensor,sensor_step_s\n" + "".join(rows)))
        )

    assert "Compute per step     1 s on the sensor," in format_plan(1)
    assert "1 s on the median sensor (1 s to 7 s)," in format_plan(7)


def test_memory_limit_is_the_value_that_plan_lists(load_tiny):
    cuts = preview_scenario(load_tiny(None))["cuts"]
    byte_count = next(item["sensor_memory_bytes"] for item in cuts if item["cut"] == 2)
    build_world(load_tiny([OLD, NEW | {"cut": "1", "memory_bytes": byte_count}]))
    with pytest.raises(InputError, match=f"does not fit .*needs {byte_count:,} bytes"):
        build_world(load_tiny([OLD, NEW | {"cut": 2, "memory_bytes": byte_count - 1}]))


NAMED = {"model.factory": NAMED_MODEL}
ALL_OLD = "sensor,type\n" + "".join(f"{sensor},old\n" for sensor in range(48))


@pytest.mark.parametrize(
    ("types", "text", "overrides", "message"),
    [
        ([OLD, NEW | {"fraction": 0.3}], None, {}, r"add up to 1, but 0.6 \+ 0.3 = 0.9"),
        ([OLD, {"name": "new"}], None, {}, r"sensors.types\[1\] has no fraction"),
        (UNWEIGHTED, None, {}, r"sensors.types\[0\] has no fraction"),
        ([OLD, {"fraction": 0.4}], None, {}, r"sensors.types\[1\] requires a name"),
        ([OLD, NEW | {"name": "Old"}], None, {}, "repeats the name 'Old'"),
        ([OLD, NEW | {"mflops": 1}], None, {}, "did you mean mflop_s"),
        ([OLD, NEW], "sensor,type\n0,old\n1,olt\n", {}, "line 3: type = 'olt' .*did you mean old"),
        (UNWEIGHTED, "sensor,type\n0,old\n", {}, "47 of 48 sensors have no value .* sensor-1"),
        ([OLD, NEW], ALL_OLD, {}, "fraction = 0.6 has no effect"),
        (None, ALL_OLD, {}, r"requires \[\[sensors.types\]\]"),
        (None, "sensor,sensor_step_s,sensor_mflop_s\n0,1,1\n", {}, "line 2: .* beside"),
        ([OLD, NEW | {"cut": 9}], None, {}, r"sensors.types\[1\].cut = 9 must be from 0 to 4"),
        ([OLD, NEW | {"memory_bytes": 999}], None, {}, 'cut 1 does not fit the type "new model"'),
        (
            [OLD | {"cut": "conv1"}, NEW | {"cut": "conv9"}],
            None,
            NAMED,
            r'sensors.types\[1\].cut = "conv9": the model has no such submodule',
        ),
        (
            [OLD | {"cut": "conv1"}, NEW | {"cut": "norm2", "memory_bytes": 20_000}],
            None,
            NAMED,
            'cut "norm2" does not fit',
        ),
        (
            [OLD, NEW | {"battery_wh": 1e-9}],
            None,
            {"energy.deplete_batteries": True},
            r"sensors.types\[1\].battery_wh = 1e-09 is below",
        ),
    ],
)
def test_invalid_types_are_refused(load_tiny, types, text, overrides, message):
    with pytest.raises(InputError, match=message):
        build_world(load_tiny(types, text, overrides))


@pytest.mark.parametrize(
    ("override", "cause"),
    [
        ("model.cut=2", r"sensors.types\[0\].cut"),
        ("links.sensor_kbit_s=5", r"sensors.types\[0\].kbit_s"),
        ("sensors.types.0.solar_mw=5", "energy.deplete_batteries"),
    ],
)
def test_key_that_reaches_no_sensor_is_refused(tmp_path, override, cause):
    path = tmp_path / "typed.toml"
    path.write_text('[[sensors.types]]\nname = "only"\ncut = 1\nkbit_s = 9\nsolar_mw = 0\n')
    load_scenario(path)
    with pytest.raises(InputError, match=f"has no effect with {cause}"):
        load_scenario(path, [override])


@pytest.mark.parametrize(
    ("types", "message"),
    [([OLD, NEW], "a relay has one"), ([{"name": "only", "kbit_s": 9}], "has no radio link")],
)
def test_onboard_fleet_refuses_fractions_and_rates(types, message):
    with pytest.raises(InputError, match=message):
        load_scenario(SCENARIOS / "onboard.toml", {"sensors.types": types})


def test_only_the_type_with_large_messages_is_slow(load_tiny):
    """Both types have the same rate and step time, but the logits are 36 times smaller."""
    types = [OLD | {"cut": 4}, NEW | {"cut": 1}]
    overrides = {"links.sensor_kbit_s": 0.15, "training.steps_per_round": 8}
    note = describe_stragglers(build_world(load_tiny(types, None, overrides)))
    assert "sensor-5, sensor-6, sensor-7, sensor-13, sensor-14 and 13 more (" in note
