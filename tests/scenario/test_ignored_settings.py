"""A setting either reaches the job as it was written, or is refused."""

import json

import pytest

from orbitsplit import InputError, load_scenario, load_sweep
from orbitsplit.scenario import format_scenario

TABLE = "{ median = 16, sigma = 0.5 }"
CLIPS_GRID = 'grid."data.clips_per_sensor" = [4, 64]\n'


@pytest.mark.parametrize(
    ("text", "overrides"),
    [
        (f"{CLIPS_GRID}variants.a.data.clips_per_sensor = {TABLE}", []),
        (f"variants.a.data.clips_per_sensor = {TABLE}", ["data.clips_per_sensor=4"]),
        ("variants.a.data.clips_per_sensor = 4", [f"data.clips_per_sensor={TABLE}"]),
        (CLIPS_GRID, ["data.clips_per_sensor.median=16"]),
        ("grid.model.conv_channels = [[4, 4], [8, 4]]", ["model.conv_channels[0]=2"]),
    ],
)
def test_key_within_a_swept_value_is_refused(write_file, text, overrides):
    with pytest.raises(InputError, match="conflicts with"):
        load_sweep(write_file("sweep.toml", text), overrides)


def test_table_fixes_a_grid_key(write_file):
    path = write_file("sweep.toml", CLIPS_GRID)
    (job,) = load_sweep(path, [f"data.clips_per_sensor={TABLE}"]).jobs
    assert job.settings == {"data.clips_per_sensor": {"median": 16, "sigma": 0.5}}
    assert job.scenario.data.clips_per_sensor.median == 16


def test_grid_key_may_be_quoted_as_in_a_file(write_file):
    jobs = load_sweep(
        write_file("sweep.toml", CLIPS_GRID), ['grid."data.clips_per_sensor"=[5, 6]']
    ).jobs
    assert [job.scenario.data.clips_per_sensor for job in jobs] == [5, 6]


@pytest.mark.parametrize(
    ("base", "setting"),
    [
        ('strategy.factory = "code.py:create"', 'strategy.optimizer = "adaptive"'),
        ('admission.factory = "code.py:create"', f'admission.policy = "{load_scenario().admission.policy}"'),
        ("training.local_epochs = 1", f"training.steps_per_round = {load_scenario().training.steps_per_round}"),
    ],
)  # fmt: skip
def test_default_that_an_earlier_layer_overrules_is_refused(write_file, base, setting):
    write_file("code.py", "def create(): ...")
    with pytest.raises(InputError, match=f"{setting}: has no effect with {base.split()[0]}"):
        load_sweep(write_file("sweep.toml", f"{base}\n[variants.a]\n{setting}"))
    load_scenario(write_file("scenario.toml", f"{base}\n{setting}"))


@pytest.mark.parametrize(
    ("mode", "setting"),
    [
        ("training.scheme=central", "energy.deplete_batteries=true"),
        ("fleet.relay_site=satellite", "sensors.rate_sigma=0.5"),
    ],
)
def test_setting_that_the_mode_lacks_is_refused(mode, setting):
    with pytest.raises(InputError, match=f"{setting.partition('=')[0]} = .*has no effect"):
        load_scenario(None, [mode, setting])


def test_arguments_keep_their_order_and_empty_tables(write_file):
    write_file("code.py", "def create(): ...")
    arguments = '{ layers = { conv = { size = 3 }, "a.b" = "x\\n", relu = {}, sizes = [{ n = { m = 1 }, k = 2 }], last = 1 }, options = {}, width = 2 }'
    layers = {"conv": {"size": 3}, "a.b": "x\n", "relu": {}, "sizes": [{"n": {"m": 1}, "k": 2}]}
    expected = json.dumps({"layers": layers | {"last": 1}, "options": {}, "width": 2})
    text = f'model.factory = "code.py:create"\nvariants.a.model.arguments = {arguments}'
    (job,) = load_sweep(write_file("sweep.toml", text)).jobs
    stored = load_scenario(write_file("stored.toml", format_scenario(job.scenario)))
    assert json.dumps(job.scenario.model.arguments) == expected
    assert json.dumps(stored.model.arguments) == expected
