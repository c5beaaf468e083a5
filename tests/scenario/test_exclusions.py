"""A setting takes effect, is superseded by a later layer, or is an error."""

import re

import pytest

from orbitsplit.errors import InputError
from orbitsplit.scenario import apply_overrides, format_scenario, load_scenario, load_sweep

FACTORY = "orbitsplit.learning.strategies:FedAvg"
TLE = {"constellation.kind": "tle", "constellation.path": __file__}
PLAN = TLE | {"constellation.kind": "contact_plan", "constellation.format": "csv"}
CENTRAL = {"training.scheme": "central"}

IGNORED_SETTINGS = [
    ({"strategy.factory": FACTORY}, "strategy.learning_rate", 0.1),
    ({"strategy.factory": FACTORY}, "strategy.optimizer", "fedadam"),
    ({"strategy.optimizer": "fedavg"}, "strategy.momentum", 0.5),
    ({"strategy.optimizer": "fedadam"}, "strategy.decay_versions", 20),
    ({"model.factory": FACTORY}, "model.hidden_units", [8]),
    ({"model.initial_weights_path": __file__}, "model.initialization", "pytorch"),
    ({"training.sensor_step_s": 2}, "training.sensor_mflop_s", 50),
    ({"data.path": __file__}, "data.synthetic.noise_level", 2),
    ({"data.partition_path": __file__}, "data.clips_per_sensor", 5),
    ({"data.partition": "iid"}, "data.species_per_relay", 5),
    ({}, "data.dirichlet_alpha", 0.1),
    ({}, "fleet.regions[0].flight_s", 100),
    ({"mobility.trace_path": __file__}, "mobility.mobile_fraction", 0.5),
    (TLE, "constellation.altitude_km", 700),
    (PLAN, "constellation.min_elevation_deg", 20),
    (PLAN, "links.crosslink_range_km", 9000),
    ({}, "constellation.max_element_age_days", 3),
    ({"admission.factory": FACTORY}, "admission.policy", "first_come"),
    ({"stop.target_macro_recall": 0}, "stop.min_class_recall", 0.2),
    (CENTRAL, "strategy.weighting", "equal"),
    (CENTRAL, "training.update_bits", 8),
    (CENTRAL, "faults", [{"at_s": 5}]),
]
INACTIVE_SETTINGS = [
    ({"mobility.mobile_fraction": 0}, "mobility.mean_dwell_s", 60),
    ({"mobility.unannounced_fraction": 0}, "mobility.association_timeout_s", 60),
    ({"sensors.awake_fraction": 1}, "sensors.duty_period_s", 60),
    ({"round.max_staleness_versions": 0}, "strategy.staleness_exponent", 1),
    ({"training.steps_per_round": 1}, "training.proximal_coefficient", 0.1),
    ({"strategy.optimizer": "fedavg"}, "strategy.logit_smoothing", 2),
    (TLE, "constellation.plane_count", 4),
    (PLAN, "links.crosslink_kbit_s", 9000),
    (PLAN, "links.relay_uplink_kbit_s", 9),
    (PLAN, "fleet.regions[1].relay_downlink_kbit_s", 9),
    (CENTRAL, "fleet.regions[1].sensor_kbit_s", 9),
    (CENTRAL, "links.loss_fraction", 0.1),
]


@pytest.mark.parametrize(("cause", "key", "value"), IGNORED_SETTINGS)
def test_ignored_value_is_an_error_beside_its_cause(cause, key, value):
    with pytest.raises(InputError, match=f"{re.escape(key)} = .* has no effect with"):
        load_scenario(None, cause | {key: value})


@pytest.mark.parametrize(("cause", "key", "value"), IGNORED_SETTINGS + INACTIVE_SETTINGS)
def test_value_without_effect_is_an_error_after_its_cause(cause, key, value):
    scenario = load_scenario(None, cause)
    with pytest.raises(InputError, match=f"{re.escape(key)} = .* has no effect with"):
        apply_overrides(scenario, {key: value})


@pytest.mark.parametrize(("cause", "key", "value"), INACTIVE_SETTINGS)
def test_inactive_value_is_kept_beside_its_cause(write_file, cause, key, value):
    scenario = load_scenario(None, cause | {key: value})
    assert scenario != load_scenario(None, cause)
    assert load_scenario(write_file("resolved.toml", format_scenario(scenario))) == scenario


def test_superseded_value_returns_to_its_default(write_file):
    write_file("base.toml", "data.species_per_relay = 5\nmodel.conv_channels = [4]")
    path = write_file("derived.toml", 'base = "base.toml"\ndata.partition = "iid"')
    overrides = {"model.factory": FACTORY}
    scenario = load_scenario(path, overrides)
    assert scenario == load_scenario(
        None, overrides | {"data.partition": "iid", "files.directory": path.parent}
    )
    assert load_scenario(write_file("resolved.toml", format_scenario(scenario))) == scenario


@pytest.mark.parametrize(
    ("text", "overrides"),
    [
        (f'strategy.factory = "{FACTORY}"', {}),
        (f'variants.custom.strategy.factory = "{FACTORY}"', {}),
        ("", {"strategy.factory": FACTORY}),
    ],
)
def test_grid_over_an_ignored_key_is_an_error(write_file, text, overrides):
    path = write_file("sweep.toml", f'{text}\n[grid]\n"strategy.learning_rate" = [0.1, 1]')
    with pytest.raises(
        InputError, match=r"learning_rate = 0.1: has no effect with strategy.factory"
    ):
        load_sweep(path, overrides)


RELAY_ROWS = "relay,region,latitude_deg,longitude_deg,{}\n0,North,35,20,3\n1,south,-25,-60,{}\n"
SENSOR_ROWS = "sensor,{}\n0,1\nsensor-1,{}\n"


@pytest.mark.parametrize(
    ("path_key", "column", "key", "value"),
    [
        ("fleet.relays_path", "sensor_count", "fleet.sensors_per_relay", 5),
        ("fleet.relays_path", "Relay uplink (kbit/s)", "links.relay_uplink_kbit_s", 5),
        ("fleet.relays_path", "altitude_m", "fleet.regions[1].altitude_m", 5),
        ("sensors.path", "sensor_step_s", "training.sensor_step_s", 5),
        ("sensors.path", "sensor_kbit_s", "sensors.rate_sigma", 0.5),
        ("sensors.path", "awake_fraction", "sensors.awake_fraction", 0.5),
    ],
)
def test_key_that_every_row_of_a_file_replaces_is_an_error(
    write_file, path_key, column, key, value
):
    rows = RELAY_ROWS if path_key == "fleet.relays_path" else SENSOR_ROWS
    write_file("complete.csv", rows.format(column, 1))
    write_file("partial.csv", rows.format(column, ""))
    fleet = (
        "fleet.sensors_per_relay = 1\n"
        'fleet.regions = [{name = "north", relay_count = 1}, {name = "south", relay_count = 1}]\n'
    )
    complete, partial = (
        write_file(f"{name}.toml", f'{fleet}{path_key} = "{name}.csv"')
        for name in ("complete", "partial")
    )
    assert load_scenario(partial, {key: value}) != load_scenario(partial)
    load_scenario(complete)
    with pytest.raises(InputError, match=f"{re.escape(key)} = .* has no effect with {path_key}"):
        load_scenario(complete, {key: value})


@pytest.mark.parametrize("has_stations", [False, True])
def test_frozen_scenarios_load(shared_directory, has_stations):
    paths = sorted((shared_directory / "scenarios").glob("*.toml"))
    paths = [path for path in paths if path.name.startswith("ground") == has_stations]
    assert paths
    for path in paths:
        assert load_sweep(path).jobs[0].scenario.training.sensor_step_s == 4
