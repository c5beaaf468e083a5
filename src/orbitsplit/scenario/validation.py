"""Checks across tables, as far as they are possible without reading the scenario's data files."""

import itertools
import re

from orbitsplit.records.node_table import SERVER_COUNT
from orbitsplit.scenario.keys import Key, create_value_error, format_suggestion
from orbitsplit.scenario.schema import Scenario
from orbitsplit.scenario.sections.control import Fault
from orbitsplit.scenario.sections.network import ROUTER_TIERS
from orbitsplit.tables.names import normalize_name

_GROUP_TIERS = {
    "aggregator": "satellite",
    "successor": "satellite",
    "replica": "satellite",
    "archive": "satellite",
    "satellites": "satellite",
    "stations": "station",
    "servers": "server",
    "relays": "relay",
    "sensors": "sensor",
}
_REGION_TIERS = {"region": "relay", "sensors": "sensor"}
_REQUIRED_TIERS = {
    "partition": ("satellite", "station", "server"),
    "move": ("sensor",),
    "corrupt_update": ("relay",),
    "label_flip": ("relay", "sensor"),
}
_INDEXED_TARGET = re.compile(
    r"(satellite-|station-|server-|relay-|sensor-|plane:)(0|[1-9][0-9]{0,17})"
)
_GROUND_SITE = 'round.aggregator_site = "ground"'
_ONBOARD_SITE = 'fleet.relay_site = "satellite"'
_STATIONS_REQUIRED = "requires [[ground.stations]] or ground.stations_path"
_TARGET_PATTERNS = ("satellite-N", "relay-N", "sensor-N", "plane:N", "region:NAME", "sensors:NAME")


def validate_scenario(scenario: Scenario) -> None:
    """Raise SettingError for the first fault or impairment that does not fit the scenario."""
    if scenario.fleet.is_onboard():
        _check_onboard_fleet(scenario)
    for index, impairment in enumerate(scenario.links.impairments):
        key: Key = ("links", "impairments", index, "region")
        if impairment.region is None:
            continue
        if impairment.tier in ROUTER_TIERS:
            cause = f'tier = "{impairment.tier}" has no regions'
            raise create_value_error(key, impairment.region, cause)
        _check_region(scenario, key, impairment.region, impairment.region)
    _check_ground(scenario)
    _check_aggregation(scenario)
    for name, other in itertools.permutations(("clip_norm", "noise_multiplier")):
        value = getattr(scenario.privacy, name)
        if value is not None and getattr(scenario.privacy, other) is None:
            raise create_value_error(("privacy", name), value, f"requires privacy.{other}")
    for index, fault in enumerate(scenario.faults):
        _check_fault(scenario, ("faults", index), fault)
    for index in range(len(scenario.before_fork)):
        _check_fork(scenario, index)


def _check_onboard_fleet(scenario: Scenario) -> None:
    if scenario.round.aggregator_site != "ground":
        raise create_value_error(("fleet", "relay_site"), "satellite", f"requires {_GROUND_SITE}")
    for index, impairment in enumerate(scenario.links.impairments):
        if impairment.tier not in ROUTER_TIERS:
            raise create_value_error(
                ("links", "impairments", index, "tier"),
                impairment.tier,
                f'{_ONBOARD_SITE} has no such radio links; use "station" for the stations\' links',
            )
    for index, sensor_type in enumerate(scenario.sensors.types or ()):
        if sensor_type.kbit_s is not None:
            cause = f"{_ONBOARD_SITE} has no radio link between a sensor and its relay"
            type_key = ("sensors", "types", index, "kbit_s")
            raise create_value_error(type_key, sensor_type.kbit_s, cause)
        if sensor_type.fraction not in (None, 0, 1):
            raise create_value_error(
                ("sensors", "types", index, "fraction"),
                sensor_type.fraction,
                f"it divides each relay's sensors, but with {_ONBOARD_SITE} a relay has one; "
                "give sensors.path a column `type` instead",
            )
    for index, fault in enumerate(scenario.faults):
        if fault.kind == "move":
            key = ("faults", index, "kind")
            raise create_value_error(key, fault.kind, f"no sensor moves with {_ONBOARD_SITE}")


def _check_ground(scenario: Scenario) -> None:
    if scenario.round.aggregator_site == "ground" and not scenario.can_have_stations():
        raise create_value_error(("round", "aggregator_site"), "ground", _STATIONS_REQUIRED)
    for index, impairment in enumerate(scenario.links.impairments):
        if impairment.tier in ("station", "terrestrial") and not scenario.can_have_stations():
            key = ("links", "impairments", index, "tier")
            raise create_value_error(key, impairment.tier, _STATIONS_REQUIRED)
    if scenario.round.partial_sums and scenario.round.commit_rule == "buffer":
        raise create_value_error(
            ("round", "partial_sums"),
            True,
            'a sum is merged whole, so round.commit_rule = "buffer" could not count its entries out',
        )


def _check_aggregation(scenario: Scenario) -> None:
    strategy = scenario.strategy
    for name, is_set in (
        ("aggregation", strategy.keeps_payloads()),
        ("max_update_norm", strategy.max_update_norm is not None),
    ):
        if is_set and scenario.round.partial_sums:
            cause = "needs each payload, but with round.partial_sums = true only their sums arrive"
            raise create_value_error(("strategy", name), getattr(strategy, name), cause)
    if any(
        entry.strategy.keeps_payloads() != strategy.keeps_payloads()
        for entry in scenario.before_fork
    ):
        raise create_value_error(
            ("strategy", "aggregation"),
            strategy.aggregation,
            'a fork cannot change from or to "mean", whose rounds keep no payloads',
        )


def _check_fork(scenario: Scenario, index: int) -> None:
    entry, key = scenario.before_fork[index], ("before_fork", index)
    if index and entry.version <= scenario.before_fork[index - 1].version:
        raise create_value_error((*key, "version"), entry.version, "the versions must ascend")
    if "central" in (entry.training.scheme, scenario.training.scheme):
        raise create_value_error(
            ("training", "scheme"), scenario.training.scheme, "central training cannot be forked"
        )
    for setting_key, earlier, value in (
        *(
            (("training", name), getattr(entry.training, name), getattr(scenario.training, name))
            for name in ("update_bits", "update_codec_factory", "update_codec_arguments")
        ),
        (
            ("training", "fixed_point_bits"),
            entry.training.get_fixed_point_bits(),
            scenario.training.get_fixed_point_bits(),
        ),
    ):
        if value != earlier:
            raise create_value_error(
                setting_key,
                value,
                f"must stay {'absent' if earlier is None else earlier}, since a round can merge contributions from both sides of "
                f"the fork at version {entry.version}",
            )
    for name in set(scenario.round.__struct_fields__) - {"handoff"} if entry.round else ():
        if (value := getattr(scenario.round, name)) != getattr(entry.round, name):
            raise create_value_error(
                ("round", name), value, f"differs from before_fork[{index}]; only handoff can"
            )
    for fault_index, fault in enumerate(entry.faults):
        _check_fault(scenario, (*key, "faults", fault_index), fault)


def _check_fault(scenario: Scenario, key: Key, fault: Fault) -> None:
    slot_s = scenario.links.get_slot_us() / 1e6
    conflicts = (
        ("disk", fault.disk != "intact" and fault.kind != "crash", 'requires kind = "crash"'),
        (
            "rate_factor",
            fault.rate_factor > 0 and fault.kind != "link_outage",
            'requires kind = "link_outage"',
        ),
        (
            "scale",
            fault.scale is not None and fault.kind != "corrupt_update",
            'requires kind = "corrupt_update"',
        ),
        ("kind", fault.scale is None and fault.kind == "corrupt_update", "requires scale"),
        ("occurrence", fault.occurrence > 1 and fault.trigger is None, "requires a trigger"),
        ("fraction", None not in (fault.count, fault.fraction), "cannot be combined with count"),
        (
            "trigger",
            str(fault.trigger).startswith("handoff") and scenario.round.aggregator_site == "ground",
            f"{_GROUND_SITE} has no handoff",
        ),
        (
            "every_s",
            fault.every_s is not None and fault.every_s < slot_s,
            f"must be at least one slot of {slot_s} s (links.slot_ms)",
        ),
    )
    for name, is_invalid, cause in conflicts:
        if is_invalid:
            raise create_value_error((*key, name), getattr(fault, name), cause)
    for index, target in enumerate(fault.targets):
        target_key = (*key, "targets", index)
        tier = _parse_target_tier(scenario, target_key, target)
        tiers = _REQUIRED_TIERS.get(fault.kind, (tier,))
        if tier not in tiers:
            raise create_value_error(
                target_key, target, f'kind = "{fault.kind}" targets {tiers[0]}s, not {tier}s'
            )
        has_ground_core = scenario.round.aggregator_site == "ground"
        if tier == "station" and not scenario.can_have_stations():
            raise create_value_error(target_key, target, _STATIONS_REQUIRED)
        if tier == "server" and not has_ground_core:
            raise create_value_error(target_key, target, f"requires {_GROUND_SITE}")
        if target == "successor" and has_ground_core:
            raise create_value_error(target_key, target, f"{_GROUND_SITE} has no handoff")


def _parse_target_tier(scenario: Scenario, key: Key, target: str) -> str:
    """Return the tier of the nodes that `target` selects, after checking that they exist."""
    if target in _GROUP_TIERS:
        return _GROUP_TIERS[target]
    if match := _INDEXED_TARGET.fullmatch(target):
        unit = match[1][:-1]
        count = _count_units(scenario).get(unit)
        if count is not None and int(match[2]) >= count:
            raise create_value_error(key, target, f"{unit}s are numbered 0 to {count - 1}")
        return "satellite" if unit == "plane" else unit
    prefix, separator, region = target.partition(":")
    if separator and prefix in _REGION_TIERS:
        _check_region(scenario, key, target, region)
        return _REGION_TIERS[prefix]
    candidates = [*_GROUP_TIERS, *_TARGET_PATTERNS]
    candidates += [f"region:{region.name}" for region in scenario.fleet.regions]
    raise create_value_error(
        key, target, f"unknown target; {format_suggestion(target, candidates)}"
    )


def _count_units(scenario: Scenario) -> dict[str, int]:
    """Return the node and plane counts that no file determines."""
    counts = {"server": SERVER_COUNT}
    constellation, fleet = scenario.constellation, scenario.fleet
    if constellation.path is None:
        counts["satellite"] = constellation.count_satellites()
        counts["plane"] = sum(shell.plane_count for shell in constellation.list_shells())
    if fleet.relays_path is None and not fleet.is_onboard():
        counts["relay"] = sum(region.relay_count for region in fleet.regions)
        counts["sensor"] = sum(
            region.relay_count * (region.sensors_per_relay or fleet.sensors_per_relay)
            for region in fleet.regions
        )
    return counts


def _check_region(scenario: Scenario, key: Key, value: str, region: str) -> None:
    if scenario.fleet.is_onboard():
        raise create_value_error(key, value, f"with {_ONBOARD_SITE}, use satellite-N or plane:N")
    names = [region.name for region in scenario.fleet.regions]
    if scenario.fleet.relays_path is None and normalize_name(region) not in map(
        normalize_name, names
    ):
        raise create_value_error(key, value, f"unknown region; {format_suggestion(region, names)}")
