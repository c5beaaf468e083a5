"""Recomputes each battery's charge from its sensor's history, the idle drain and the sunlight."""

import itertools
from collections.abc import Iterator
from functools import cached_property
from typing import Any, NamedTuple

import msgspec
import numpy as np

from orbitsplit.fleet.power import CHARGE_PERIOD_S, CHARGE_PERIOD_US, list_period_starts_s
from orbitsplit.fleet.solar import GroundSunlight
from orbitsplit.orbits.eclipse import OrbitalSunlight
from orbitsplit.orbits.elements import Elements
from orbitsplit.records import events
from orbitsplit.units import WATT_HOUR_J
from orbitsplit.verify.energy import (
    count_step_flops,
    list_battery_wh,
    list_message_sizes,
    list_sensor_traffic,
    list_step_flops,
    list_type_indices,
)
from orbitsplit.verify.links import FloatArray, IntArray
from orbitsplit.verify.period_table import PeriodTable, Rows
from orbitsplit.verify.run_index import RunIndex
from orbitsplit.verify.window import Window

# One sensor's costs in one charge period, from a round's first step on or from the period's start.
_DTYPE = np.dtype(
    [
        *((name, np.int64) for name in ("sensor", "start_us", "end_us")),
        *((name, np.float64) for name in ("spent_j", "round_j")),  # `round_j` is 0 without a join.
    ]
)
_READ_PERIOD_COUNT = 24


def compute_round_j(
    records: RunIndex, phase: int, sensors: Any, clip_counts: Any, send_count: Any = 1
) -> Any:
    """Return the cost of a whole round on `clip_counts` clips, with each frame sent `send_count` times."""
    run, energy = records.run, records.scenario.energy
    types = list_type_indices(run)[sensors]
    sizes = {
        message: list_message_sizes(run, message)[types, phase]
        for message in ("invitation", "activations", "gradient", "front_weights")
    }
    step_counts = records.scenario.list_phases()[phase].training.count_steps(clip_counts)
    sent_counts = step_counts * sizes["activations"] + sizes["front_weights"]
    received_counts = step_counts * sizes["gradient"] + sizes["invitation"]
    radio_nj = (
        sent_counts * energy.transmit_nj_per_bit + received_counts * energy.receive_nj_per_bit
    )
    step_nj = list_step_flops(run)[types, phase] * energy.compute_nj_per_flop
    return (8 * send_count * radio_nj + step_counts * step_nj) * 1e-9


def list_clip_counts(records: RunIndex) -> IntArray:
    """Return the most clips of each sensor. Without local epochs, no cost depends on them."""
    return np.array(records.facts.sensor_clip_counts or [1] * records.node_table.sensor_count)


class Spending:
    """The sensors' costs by time, in one window or in several."""

    def __init__(self, window: Window) -> None:
        records, steps = window.records, window.get_table(events.StepSent)
        energy = records.scenario.energy
        step_j = count_step_flops(records.run, steps) * (energy.compute_nj_per_flop * 1e-9)
        joins = _list_joins(window)
        # By sensor. A report includes the cost of activations that may then not be sent.
        self.max_refunds_j = np.zeros(records.node_table.sensor_count)
        parts = [(steps.get_column("sensor"), steps.get_column("time_us"), step_j)]
        traffic = list_sensor_traffic(records.run, window.get_table)
        for tier, nj_per_bit in (
            ("sensor_uplink", energy.transmit_nj_per_bit),
            ("sensor_downlink", energy.receive_nj_per_bit),
        ):
            for part in traffic[tier]:
                assert part.sensors is not None
                parts.append((part.sensors, part.times_us, part.byte_counts * (8e-9 * nj_per_bit)))
        sensors, times_us, costs_j = map(np.concatenate, zip(joins, *parts, strict=True))
        np.maximum.at(self.max_refunds_j, sensors[costs_j < 0], -costs_j[costs_j < 0])
        order = np.lexsort((times_us, sensors))  # It is stable, so a join precedes its costs.
        sensors, times_us, costs_j = (
            sensors[order],
            times_us[order].astype(np.int64),
            costs_j[order],
        )
        is_join = order < len(joins[0])
        is_first = is_join | (np.diff(sensors, prepend=-1) != 0)
        is_first |= np.diff(times_us // CHARGE_PERIOD_US, prepend=-1) != 0
        self._rows = rows = np.zeros(int(is_first.sum()), _DTYPE)  # of the first window
        rows["sensor"], rows["round_j"] = sensors[is_first], (costs_j * is_join)[is_first]
        rows["start_us"] = rows["end_us"] = times_us[is_first]
        rows["spent_j"] = np.bincount(np.cumsum(is_first) - 1, costs_j * ~is_join)

    def add_spending(self, later: "Spending") -> None:
        self.table.append_block(later._rows)
        np.maximum(self.max_refunds_j, later.max_refunds_j, out=self.max_refunds_j)

    @cached_property
    def table(self) -> PeriodTable:
        table = PeriodTable(_DTYPE)
        table.append_block(self._rows)
        return table


def _list_joins(window: Window) -> tuple[IntArray, IntArray, FloatArray]:
    """Return the sensor, the time and the lossless cost of each round that a sensor has joined."""
    records, scenario = window.records, window.records.scenario
    if scenario.data.has_arrivals():
        rows: Any = window.get_table(events.ClipsHeld)
        is_join, clip_counts = slice(None), rows.get_column("clip_count").astype(np.int64)
    else:
        rows = window.get_table(events.StepSent)
        is_join = rows.get_column("step") == 0
        clip_counts = list_clip_counts(records)[rows.get_column("sensor")[is_join]]
    sensors, times_us, versions = (
        rows.get_column(name)[is_join] for name in ("sensor", "time_us", "base_version")
    )
    costs_j = np.zeros(len(sensors))
    phases = np.searchsorted([fork.version for fork in scenario.before_fork], versions, "right")
    for phase in np.unique(phases).tolist():
        is_own = phases == phase
        costs_j[is_own] = compute_round_j(records, phase, sensors[is_own], clip_counts[is_own])
    return sensors, times_us, costs_j


class PeriodCharges(NamedTuple):
    period: int
    rows: Rows  # by sensor and time
    charges_j: FloatArray  # before each of `rows`
    last_charges_j: FloatArray  # by sensor, after all of them


def iterate_charges(
    records: RunIndex, spending: Spending, end_us: int, select_bound: np.ufunc
) -> Iterator[PeriodCharges]:
    """Yield each charge period up to `end_us`. Its idle drain and solar charge follow its costs.

    Before format 7, a panel on board had the sunlight of its relay's nominal site. The migration
    settles each battery from its last stored level with the orbit's, and no record has that level's
    time. So later charges are bounds: `select_bound` chooses between both in each earlier period.
    """
    has_orbits = "panel_orbits" in records.run.info
    period = records.format_history.get_start_us(7) // CHARGE_PERIOD_US if has_orbits else 0
    earlier = _iterate_charges(records, spending, end_us, _iterate_gains_j(records, period, None))
    later = _iterate_charges(
        records, spending, end_us, _iterate_gains_j(records, period, select_bound)
    )
    return itertools.chain(itertools.islice(earlier, period), itertools.islice(later, period, None))


def _iterate_charges(
    records: RunIndex, spending: Spending, end_us: int, gains_j: Iterator[FloatArray]
) -> Iterator[PeriodCharges]:
    capacities_j = list_battery_wh(records.run) * WATT_HOUR_J
    charges_j = capacities_j.copy()
    for first in range(0, end_us // CHARGE_PERIOD_US + 1, _READ_PERIOD_COUNT):
        edges_us = np.arange(first, first + _READ_PERIOD_COUNT + 1) * CHARGE_PERIOD_US
        block = spending.table.select_rows(int(edges_us[0]), int(edges_us[-1]) - 1)
        periods = block["start_us"] // CHARGE_PERIOD_US
        block = block[np.lexsort((block["start_us"], block["sensor"], periods))]
        ends = np.cumsum(np.bincount(periods - first, minlength=_READ_PERIOD_COUNT))
        for period, rows in enumerate(np.split(block, ends[:-1]), first):
            sensors, earlier_j = rows["sensor"], np.cumsum(rows["spent_j"]) - rows["spent_j"]
            before_j = charges_j[sensors] - (
                earlier_j - earlier_j[np.searchsorted(sensors, sensors)]
            )
            np.subtract.at(charges_j, sensors, rows["spent_j"])
            yield PeriodCharges(period, rows, before_j, charges_j)
            if records.scenario.has_energy_flows():
                charges_j = np.clip(
                    charges_j + next(gains_j), np.minimum(charges_j, 0), capacities_j
                )


def _iterate_gains_j(
    records: RunIndex, first_orbital_period: int, select_bound: np.ufunc | None
) -> Iterator[FloatArray]:
    """Yield for each period what each sensor's panel delivers, less its idle drain."""
    info, scenario = records.run.info, records.scenario
    homes = np.repeat(np.arange(records.node_table.relay_count), info["relay_sensor_counts"])
    sites = np.array(info["relay_latitudes_deg"]), np.array(info["relay_longitudes_deg"])
    start_utc, panels_mw = scenario.constellation.get_start_utc(), list_panels_mw(records)
    ground = GroundSunlight(sites[0], sites[1], start_utc.timestamp())
    elements = msgspec.convert(info.get("panel_orbits", []), list[Elements])
    orbital, relays = OrbitalSunlight(elements, start_utc), np.arange(len(sites[0]))
    for starts_s in map(list_period_starts_s, itertools.count()):
        means = ground.compute_means_w_m2(relays, starts_s, CHARGE_PERIOD_S)
        if elements and select_bound:
            is_orbital = starts_s >= first_orbital_period * CHARGE_PERIOD_S
            orbital_means = orbital.compute_means_w_m2(relays, starts_s, CHARGE_PERIOD_S)
            means = np.where(is_orbital, orbital_means, select_bound(orbital_means, means))
        for row in means.T:
            powers_mw = panels_mw * row[homes] / 1000 - (scenario.energy.idle_mw or 0)
            yield powers_mw * (CHARGE_PERIOD_S / 1000)


def list_panels_mw(records: RunIndex) -> FloatArray:
    """Return the power of each sensor's panel, which is 0 if it has none."""
    return np.array(records.scenario.list_solar_mw(), np.float64)[list_type_indices(records.run)]
