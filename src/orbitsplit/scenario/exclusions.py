"""The combinations in which a key has no effect, and what happens to a value that is set anyway.

A default value is accepted, because a resolved scenario lists every key, unless a later layer sets
it against an earlier one.
"""

import functools
import json
import operator
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass, replace
from typing import Any

import msgspec

from orbitsplit.records.earlier_settings import EARLIER_DEFAULTS
from orbitsplit.scenario.conversion import convert_scenario
from orbitsplit.scenario.file_columns import (
    has_named_nodes,
    is_set_for_every_relay,
    is_set_for_every_sensor,
    is_set_in_region_rows,
)
from orbitsplit.scenario.keys import (
    Key,
    SettingError,
    create_value_error,
    format_key,
    format_value,
    parse_key,
)
from orbitsplit.scenario.schema import LOCAL_RATE_KEYS, Scenario, convert_to_toml
from orbitsplit.scenario.sections.world import DEFAULT_REGIONS

_RELAY_RATE_KEYS = ("sensor_kbit_s", "relay_uplink_kbit_s", "relay_downlink_kbit_s")


@dataclass(frozen=True)
class Exclusion:
    """The keys `names` of `table` have no effect, because of the values of `causes`.

    `names` and `causes` are separated by spaces; a cause without a dot is a key of `table`. An
    `is_inactive` key is not contradicted: it describes something that the job has none of. Its
    `file_condition` reads an input file, so it is called only before an error is raised. Earlier
    formats accepted a key that `was_accepted`, so a stored job keeps its value.
    """

    table: str
    names: str
    causes: str
    is_inactive: bool = False
    file_condition: Callable[[], bool] | None = None
    was_accepted: bool = False

    def list_keys(self) -> list[Key]:
        return [parse_key(f"{self.table}.{name}".lstrip(".")) for name in self.names.split()]

    def list_causes(self) -> list[Key]:
        return [
            parse_key(cause if "." in cause else f"{self.table}.{cause}")
            for cause in self.causes.split()
        ]


StoredCondition = Callable[[Key, Any, list[Key]], bool]
"""Whether a key has this value, under these causes, because a stored job has it."""


def check_effects(
    scenario: Scenario, get_layer: Callable[[Key], float], is_stored: StoredCondition
) -> None:
    """Raise SettingError for a value without effect, unless a later layer has superseded it.

    An inactive key is also accepted in the same layer as its cause.
    """
    superseded = []
    errors: dict[Key, list[Key]] = {}
    for exclusion, key in _iterate_excluded_keys(scenario, is_stored):
        causes = exclusion.list_causes()
        layer, cause_layer = get_layer(key), max(map(get_layer, causes))
        if layer < cause_layer and not exclusion.is_inactive:
            superseded.append(key)
        elif (layer > cause_layer or not exclusion.is_inactive) and (
            exclusion.file_condition is None or exclusion.file_condition()
        ):
            errors.setdefault(key, causes)
    for key, causes in errors.items():
        if key not in superseded:
            raise _create_effect_error(scenario, key, causes)


def check_explicit_defaults(
    scenario: Scenario,
    explicit_keys: Collection[Key],
    get_layer: Callable[[Key], float],
    is_stored: StoredCondition,
) -> None:
    """Raise SettingError for a default that is set to replace another choice of an earlier layer.

    A variant's `strategy.optimizer = "adaptive"` does not remove its base's `strategy.factory`.
    """
    for exclusion in _list_exclusions(scenario) if scenario.runtime.reader_format >= 6 else ():
        if exclusion.is_inactive:
            continue
        causes = exclusion.list_causes()
        for key in filter(explicit_keys.__contains__, exclusion.list_keys()):
            if (
                get_layer(key) > max(map(get_layer, causes))
                and any(_get_value(scenario, c) and not _is_default(scenario, c) for c in causes)
                and not is_stored(key, _get_value(scenario, key), causes)
            ):
                raise _create_effect_error(scenario, key, causes)


def _create_effect_error(scenario: Scenario, key: Key, causes: list[Key]) -> SettingError:
    reason = " and ".join(_describe_setting(scenario, cause) for cause in causes)
    value = convert_to_toml(_get_value(scenario, key))
    return create_value_error(key, value, f"has no effect with {reason}; remove it")


def reset_ignored_keys(
    scenario: Scenario, is_stored: StoredCondition = lambda *_: True
) -> Scenario:
    """Return `scenario` with the default in place of each value that has no effect."""
    while keys := _list_ignored_keys(scenario, is_stored):
        table = convert_to_toml(scenario)
        for key in keys:
            functools.reduce(operator.getitem, key[:-1], table).pop(key[-1], None)
        scenario = convert_scenario(table)
    return scenario


def restore_ignored_keys(scenario: Scenario, stored_inputs: Mapping[str, str]) -> Scenario:
    """Return `scenario` with each stored value that its file omits because a new job refuses it."""

    def has_stored_value(key: Key) -> bool:
        text = json.dumps(_get_value(scenario, key), default=str)
        return stored_inputs.get(format_key(key), text) == text

    keys = [
        key
        for exclusion in (_list_exclusions(scenario) if stored_inputs else ())
        if exclusion.was_accepted
        for key in exclusion.list_keys()
        if _is_default(scenario, key)
        and not has_stored_value(key)
        # An input file may have moved.
        and all(has_stored_value(c) or str(c[-1]).endswith("path") for c in exclusion.list_causes())
        and (exclusion.file_condition is None or exclusion.file_condition())
    ]
    if not keys:
        return scenario
    table = convert_to_toml(scenario)
    for key in keys:
        value = json.loads(stored_inputs[format_key(key)])
        functools.reduce(operator.getitem, key[:-1], table)[key[-1]] = value
    return convert_scenario(table)


def _list_ignored_keys(scenario: Scenario, is_stored: StoredCondition) -> list[Key]:
    """Return the keys with a value that has no effect, except inactive ones."""
    return [
        key
        for exclusion, key in _iterate_excluded_keys(scenario, is_stored)
        if not exclusion.is_inactive
    ]


def _iterate_excluded_keys(
    scenario: Scenario, is_stored: StoredCondition
) -> Iterator[tuple[Exclusion, Key]]:
    for exclusion in _list_exclusions(scenario):
        for key in exclusion.list_keys():
            if not _is_default(scenario, key) and not (
                exclusion.was_accepted
                and is_stored(key, _get_value(scenario, key), exclusion.list_causes())
            ):
                yield exclusion, key


def _get_value(scenario: Scenario, key: Key) -> Any:
    value: Any = scenario
    for part in key:
        value = value[part] if isinstance(part, int) else getattr(value, part)
    return value


def _is_default(scenario: Scenario, key: Key) -> bool:
    section, name = _get_value(scenario, key[:-1]), str(key[-1])
    default = getattr(type(section)(), name)
    # A stored scenario has every key, so it has format 3's step rates even without their effect.
    return getattr(section, name) in (
        default,
        EARLIER_DEFAULTS[3].get((str(key[0]), name), default),
    )


def _describe_setting(scenario: Scenario, key: Key) -> str:
    value = convert_to_toml(_get_value(scenario, key))
    return f"{format_key(key)} {'absent' if value is None else f'= {format_value(value)}'}"


def _list_names(section: msgspec.Struct, *kept_names: str) -> str:
    return " ".join(name for name in section.__struct_fields__ if name not in kept_names)


def _list_exclusions(scenario: Scenario) -> Iterator[Exclusion]:
    yield from _list_argument_exclusions(scenario)
    yield from _list_learning_exclusions(scenario)
    yield from _list_data_exclusions(scenario)
    yield from _list_fleet_exclusions(scenario)
    yield from _list_type_exclusions(scenario)
    yield from _list_file_exclusions(scenario)
    yield from _list_link_exclusions(scenario)
    yield from _list_ground_exclusions(scenario)
    yield from _list_control_exclusions(scenario)
    if scenario.fleet.is_onboard():
        yield from _list_onboard_exclusions(scenario)
    if scenario.training.scheme == "central":
        yield from _list_central_exclusions(scenario)
    for exclusion in _list_format_4_exclusions(scenario):
        yield replace(exclusion, was_accepted=True)


def _list_argument_exclusions(scenario: Scenario) -> Iterator[Exclusion]:
    for table in ("data", "model", "training", "strategy", "round", "admission"):
        section = getattr(scenario, table)
        for name in section.__struct_fields__:
            if name.endswith("factory") and getattr(section, name) is None:
                yield Exclusion(table, name.removesuffix("factory") + "arguments", name)


def _list_learning_exclusions(scenario: Scenario) -> Iterator[Exclusion]:
    model, training, strategy = scenario.model, scenario.training, scenario.strategy
    if model.factory is not None:
        yield Exclusion("model", "conv_channels hidden_units initialization", "factory")
    if model.initial_weights_path is not None:
        yield Exclusion("model", "initialization", "initial_weights_path")
    else:
        names = "initial_origin match_initial_weights initial_weights_exclude"
        yield Exclusion("model", names, "initial_weights_path")
    if not model.match_initial_weights:
        yield Exclusion("model", "initial_origin", "match_initial_weights")
    if training.activation_codec_factory is not None:
        yield Exclusion("training", "activation_bits", "activation_codec_factory")
    if training.update_codec_factory is not None:
        yield Exclusion("training", "update_bits", "update_codec_factory")
    if training.sensor_step_s is not None:
        yield Exclusion("training", "sensor_mflop_s", "sensor_step_s")
    if training.relay_step_s is not None:
        yield Exclusion("training", "relay_mflop_s", "relay_step_s")
    if training.steps_per_round == 1 and training.scheme in ("merged", "splitfed_v1"):
        # The optimiser's state and the distance from the base version are 0 at the first step.
        yield Exclusion("training", "momentum proximal_coefficient", "steps_per_round", True)
    if training.local_epochs is not None:
        yield Exclusion("training", "steps_per_round", "local_epochs")
    if not training.has_decay():
        names = "schedule_versions schedule_factor"
        yield Exclusion("training", names, "learning_rate_schedule")
    if strategy.factory is not None:
        yield Exclusion("strategy", "optimizer learning_rate momentum decay_versions", "factory")
    elif not strategy.is_step_normalized():
        yield Exclusion("strategy", "decay_versions", "optimizer")
    if strategy.optimizer == "fedavg":
        yield Exclusion("strategy", "momentum", "optimizer")
    if not strategy.get_logit_adjustment():
        yield Exclusion("strategy", "logit_smoothing", "logit_adjustment optimizer factory", True)
    if strategy.aggregation not in ("trimmed_mean", "krum"):
        yield Exclusion("strategy", "outlier_fraction", "aggregation", True)
    if strategy.aggregation != "krum":
        yield Exclusion("strategy", "krum_count", "aggregation", True)
    if strategy.keeps_payloads():
        yield Exclusion("strategy", "weighting", "aggregation", True)
    if scenario.privacy.clip_norm:
        yield Exclusion("strategy", "weighting", "privacy.clip_norm", True)
    else:
        yield Exclusion("privacy", "delta public_moments", "clip_norm", True)
    if not strategy.staleness_exponent:
        yield Exclusion("strategy", "staleness_scales_step", "staleness_exponent", True)
    if scenario.round.max_staleness_versions == 0:
        yield Exclusion("strategy", "staleness_exponent", "round.max_staleness_versions", True)


def _list_data_exclusions(scenario: Scenario) -> Iterator[Exclusion]:
    data = scenario.data
    species_keys = "species_per_relay species_per_sensor"
    dirichlet_keys = "dirichlet_alpha dirichlet_level"
    if data.path is not None:
        yield Exclusion("data.synthetic", _list_names(data.synthetic), "data.path")
    if data.factory is None:
        yield Exclusion("data", "root_path", "factory")
    else:
        yield Exclusion("data.synthetic", _list_names(data.synthetic), "data.factory")
    if not data.has_arrivals():
        yield Exclusion("data", "max_held_clips", "arrivals_path seasons", True)
    if data.partition_path or data.arrivals_path:
        cause = "data.partition_path" if data.partition_path else "data.arrivals_path"
        names = "partition zipf_exponent clips_per_sensor replacement"
        yield Exclusion("data", f"{names} {species_keys} {dirichlet_keys}", cause)
        for index in range(len(scenario.fleet.regions)):
            yield Exclusion(f"fleet.regions.{index}", "exclusive_species", cause)
    if data.partition != "species":
        yield Exclusion("data", species_keys, "partition")
    if data.partition != "dirichlet":
        yield Exclusion("data", dirichlet_keys, "partition")


def _list_fleet_exclusions(scenario: Scenario) -> Iterator[Exclusion]:
    fleet, sensors, mobility = scenario.fleet, scenario.sensors, scenario.mobility
    for index, region in enumerate(fleet.regions):
        table = f"fleet.regions.{index}"
        if region.motion != "balloon":
            yield Exclusion(table, "drift_speed_m_s drift_heading_deg", "motion")
        if region.motion != "drone":
            yield Exclusion(table, "flight_s landed_s", "motion")
        if fleet.relays_path is not None and fleet.regions != DEFAULT_REGIONS:
            names = "latitude_deg longitude_deg radius_km relay_count"
            yield Exclusion(table, names, "fleet.relays_path", True)
    for name in ("sensors_per_relay", *_RELAY_RATE_KEYS):
        if fleet.relays_path is None and all(getattr(item, name) for item in fleet.regions):
            causes = " ".join(f"fleet.regions.{i}.{name}" for i in range(len(fleet.regions)))
            yield Exclusion("links" if name in _RELAY_RATE_KEYS else "fleet", name, causes, True)
    if sensors.awake_fraction == 1 and sensors.path is None:
        yield Exclusion("sensors", "duty_period_s", "awake_fraction", True)
    if not scenario.energy.deplete_batteries:
        yield Exclusion("energy", "idle_mw solar_mw", "deplete_batteries", True)
    if scenario.training.sensor_step_s == 0 and not any(t.mflop_s for t in sensors.list_types()):
        yield Exclusion("sensors", "step_time_sigma", "training.sensor_step_s", True)
    has_move_fault = any(fault.kind == "move" for fault in scenario.list_all_faults())
    neighbor_key = "" if has_move_fault else "neighbor_count max_distance_km"
    if mobility.trace_path is not None:
        yield Exclusion("mobility", f"mean_dwell_s {neighbor_key}", "trace_path")
        if mobility.mobile_fraction:
            yield Exclusion("mobility", "mobile_fraction", "trace_path")
    elif not mobility.mobile_fraction:
        names = "" if has_move_fault else "unannounced_fraction"
        yield Exclusion("mobility", f"mean_dwell_s {neighbor_key} {names}", "mobile_fraction", True)
    if not mobility.unannounced_fraction:
        yield Exclusion("mobility", "association_timeout_s", "unannounced_fraction", True)


def _list_type_exclusions(scenario: Scenario) -> Iterator[Exclusion]:
    """Yield the keys that every sensor type replaces, and the types' own keys without an effect."""
    if not (types := scenario.sensors.types):
        return
    for name, keys in {
        "cut": "model.cut",
        "mflop_s": "training.sensor_step_s training.sensor_mflop_s",
        "kbit_s": _list_sensor_rate_keys(scenario),
        "battery_wh": "energy.battery_wh",
        "solar_mw": "energy.solar_mw",
    }.items():
        if all(getattr(item, name) is not None for item in types):
            yield Exclusion("", keys, _list_type_keys(scenario, name), True)
    for index, item in enumerate(types):
        if item.solar_mw and not scenario.energy.deplete_batteries:
            yield Exclusion(f"sensors.types.{index}", "solar_mw", "energy.deplete_batteries", True)


def _list_type_keys(scenario: Scenario, name: str) -> str:
    indices = range(len(scenario.sensors.types or ()))
    return " ".join(f"sensors.types.{index}.{name}" for index in indices)


def _list_sensor_rate_keys(scenario: Scenario) -> str:
    indices = range(len(scenario.fleet.regions))
    return " ".join(["links.sensor_kbit_s", *(f"fleet.regions.{i}.sensor_kbit_s" for i in indices)])


def _list_file_exclusions(scenario: Scenario) -> Iterator[Exclusion]:
    """Yield the keys that a column replaces if it has a value for every node."""
    regions = list(enumerate(scenario.fleet.regions))
    if scenario.fleet.relays_path is not None:
        for name in ("sensors_per_relay", "altitude_m", *_RELAY_RATE_KEYS):
            column = "sensor_count" if name == "sensors_per_relay" else name
            if name != "altitude_m":
                table = "links" if name in _RELAY_RATE_KEYS else "fleet"
                condition = functools.partial(is_set_for_every_relay, scenario, column, name)
                yield Exclusion(table, name, "fleet.relays_path", True, condition)
            for index, region in regions:
                condition = functools.partial(is_set_in_region_rows, scenario, column, region.name)
                yield Exclusion(
                    f"fleet.regions.{index}", name, "fleet.relays_path", True, condition
                )
    if scenario.sensors.path is not None:
        speed_keys = "training.sensor_step_s training.sensor_mflop_s sensors.step_time_sigma "
        speed_keys += _list_type_keys(scenario, "mflop_s")
        rate_keys = f"{_list_sensor_rate_keys(scenario)} {_list_type_keys(scenario, 'kbit_s')}"
        for column, keys in {
            "sensor_step_s": speed_keys,
            "sensor_mflop_s": speed_keys,
            "sensor_kbit_s": f"{rate_keys} sensors.rate_sigma",
            "battery_wh": _list_type_keys(scenario, "battery_wh"),
            "awake_fraction": "sensors.awake_fraction",
            "duty_period_s": "sensors.duty_period_s",
        }.items():
            condition = functools.partial(is_set_for_every_sensor, scenario, column)
            yield Exclusion("", keys, "sensors.path", True, condition)


def _list_link_exclusions(scenario: Scenario) -> Iterator[Exclusion]:
    constellation, links = scenario.constellation, scenario.links
    if constellation.kind != "contact_plan":
        yield Exclusion("constellation", "format relay_nodes", "kind")
    if constellation.kind != "tle":
        yield Exclusion("constellation", "max_element_age_days", "kind")
    has_plane_target = any(
        "plane:" in name for fault in scenario.list_all_faults() for name in fault.targets
    )
    if constellation.path is not None and not has_plane_target:
        yield Exclusion("constellation", "plane_count", "kind", True)
    walker_keys = "phasing altitude_km inclination_deg"
    if constellation.shells:
        names = f"kind path satellite_count plane_count {walker_keys}"
        yield Exclusion("constellation", names, "shells")
        if all(shell.first_node_longitude_deg is not None for shell in constellation.shells):
            yield Exclusion("constellation", "first_node_longitude_deg", "shells")
    if links.rate_factory is None:
        yield Exclusion("links", "rate_interval_s", "rate_factory", True)
    if links.crosslink_topology != "range":
        yield Exclusion("links", "max_crosslink_count", "crosslink_topology")
    if constellation.first_node_longitude_deg:  # Earlier releases' resolved scenarios have 0.
        walker_keys += " first_node_longitude_deg"
    if constellation.kind == "tle":
        yield Exclusion("constellation", f"satellite_count {walker_keys}", "kind")
    if constellation.kind == "contact_plan":
        yield Exclusion("constellation", f"min_elevation_deg min_pass_s {walker_keys}", "kind")
        names = "crosslink_range_km crosslink_topology max_crosslink_count rate_factory"
        yield Exclusion("links", names, "constellation.kind")
        yield Exclusion("links", "crosslink_kbit_s", "constellation.kind", True)
        # The contacts that `always_connected` adds have these rates.
        rates = "" if links.always_connected else "relay_uplink_kbit_s relay_downlink_kbit_s"
        yield Exclusion("links", rates, "constellation.kind", True)
        for index, region in enumerate(scenario.fleet.regions):
            names = f"{rates} flight_s landed_s" if region.motion == "drone" else rates
            yield Exclusion(f"fleet.regions.{index}", names, "constellation.kind", True)
        if constellation.relay_nodes:
            yield Exclusion("constellation", "satellite_count", "relay_nodes", True)
        elif constellation.format == "csv":
            condition = functools.partial(has_named_nodes, scenario)
            yield Exclusion(
                "constellation", "satellite_count", "path", True, condition, was_accepted=True
            )
    for index, impairment in enumerate(links.impairments):
        if not impairment.late_fraction:
            yield Exclusion(f"links.impairments.{index}", "late_delay_s", "late_fraction", True)


def _list_ground_exclusions(scenario: Scenario) -> Iterator[Exclusion]:
    station_rates = "station_uplink_kbit_s station_downlink_kbit_s"
    if scenario.round.aggregator_site == "ground":
        yield Exclusion("round", "handoff successor_factory successor_arguments", "aggregator_site")
    elif not scenario.can_have_stations():
        names = f"{station_rates} terrestrial_kbit_s terrestrial_latency_s"
        yield Exclusion("links", names, "ground.stations", True)
    if scenario.ground.stations_path is not None:
        yield Exclusion("ground", "stations", "stations_path")
    if scenario.links.crosslink_topology == "none":
        names = "crosslink_kbit_s crosslink_range_km"
        yield Exclusion("links", names, "crosslink_topology", True)
    if scenario.constellation.kind == "contact_plan":
        yield Exclusion("links", station_rates, "constellation.kind", True)
        for index in range(len(scenario.ground.stations)):
            names = "altitude_m min_elevation_deg min_pass_s"
            yield Exclusion(f"ground.stations.{index}", names, "constellation.kind", True)
    else:
        yield Exclusion("ground", "station_nodes", "constellation.kind")


def _list_onboard_exclusions(scenario: Scenario) -> Iterator[Exclusion]:
    for table, names in {
        "fleet": _list_names(scenario.fleet, "relay_site"),
        "constellation": "min_elevation_deg min_pass_s relay_nodes",
        "links": " ".join(("always_connected", *LOCAL_RATE_KEYS)),
        "mobility": _list_names(scenario.mobility),
        "energy": "transmit_nj_per_bit receive_nj_per_bit",
    }.items():
        yield Exclusion(table, names, "fleet.relay_site")
    if scenario.runtime.reader_format >= 6:
        yield Exclusion("sensors", "rate_sigma", "fleet.relay_site", was_accepted=True)


def _list_control_exclusions(scenario: Scenario) -> Iterator[Exclusion]:
    excluded_key = "commit_rule" if scenario.round.commit_factory else "commit_horizon_s"
    yield Exclusion("round", excluded_key, "commit_factory")
    if scenario.round.commit_rule != "buffer":
        yield Exclusion("round", "buffer_size", "commit_rule", True)
    if scenario.admission.factory is not None:
        yield Exclusion("admission", "policy", "factory")
    stop = scenario.stop
    target_key = "target_value" if stop.target_metric else "target_macro_recall"
    if stop.target_metric:
        yield Exclusion("stop", "target_macro_recall", "target_metric")
    if not stop.has_target():
        yield Exclusion("stop", "min_class_recall", target_key)
    if stop.plateau_versions is None:
        names = "plateau_metric plateau_min_improvement"
        yield Exclusion("stop", names, "plateau_versions", True)
    if not stop.min_class_recall:
        names = "class_recall_versions exempt_classes"
        yield Exclusion("stop", names, f"min_class_recall {target_key}", True)


def _list_format_4_exclusions(scenario: Scenario) -> Iterator[Exclusion]:
    constellation, fleet, data = scenario.constellation, scenario.fleet, scenario.data
    has_plan = constellation.kind == "contact_plan"
    # A Walker constellation's phase is a longitude, and only ION's plans have absolute times.
    has_panels = scenario.energy.solar_mw or any(scenario.list_solar_mw())
    has_dates = constellation.kind == "tle" or data.seasons or has_panels
    if not (has_dates or (has_plan and constellation.format == "ion")):
        yield Exclusion("constellation", "start_utc", "kind format" if has_plan else "kind")
    for index in range(len(fleet.regions)) if has_plan else ():
        yield Exclusion(f"fleet.regions.{index}", "motion", "constellation.kind")
    for index, fault in enumerate(scenario.faults):
        if fault.kind == "move":
            yield Exclusion(f"faults.{index}", "duration_s", "kind")
    if data.clips_per_sensor == "all":
        yield Exclusion("data", "zipf_exponent", "clips_per_sensor")
    has_motion = not has_plan and any(region.motion != "fixed" for region in fleet.regions)
    phase_key = "path" if constellation.path else "first_node_longitude_deg"
    world_values = (fleet.relays_path, data.partition_path, getattr(constellation, phase_key))
    if None not in world_values and not (has_motion or data.seasons):
        causes = f"fleet.relays_path data.partition_path constellation.{phase_key}"
        yield Exclusion("", "world_seed", causes, True)


def _list_central_exclusions(scenario: Scenario) -> Iterator[Exclusion]:
    """The constellation, the links and the round's duration still set the time axis."""
    ignored_names = {
        "": "faults",
        "training": "proximal_coefficient activation_bits update_bits fixed_point_bits "
        "selector_factory selector_arguments "
        "activation_codec_factory activation_codec_arguments "
        "update_codec_factory update_codec_arguments",
        "strategy": "weighting staleness_exponent staleness_scales_step factory arguments "
        "aggregation outlier_fraction krum_count max_update_norm",
        "round": "commit_rule commit_deadline partial_sums buffer_size commit_factory commit_arguments "
        "commit_horizon_s step_timeout_s handoff successor_factory successor_arguments",
        "admission": _list_names(scenario.admission),
        "record": "payloads",
        "privacy": _list_names(scenario.privacy),
    }
    inactive_names = {
        "model": "cut local",
        "training": "sensor_step_s relay_step_s sensor_mflop_s relay_mflop_s",
        "round": "max_staleness_versions",
        "sensors": _list_names(scenario.sensors),
        "mobility": _list_names(scenario.mobility),
        "links": _list_names(scenario.links),
        "energy": _list_names(scenario.energy, "deplete_batteries"),
    }
    for index in range(len(scenario.fleet.regions)):
        inactive_names[f"fleet.regions.{index}"] = " ".join(_RELAY_RATE_KEYS)
    for table, names in ignored_names.items():
        yield Exclusion(table, names, "training.scheme")
    for table, names in inactive_names.items():
        yield Exclusion(table, names, "training.scheme", True)
    if scenario.runtime.reader_format >= 6:
        yield Exclusion("energy", "deplete_batteries", "training.scheme", was_accepted=True)
