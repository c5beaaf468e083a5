"""U and D: earliest arrivals between a relay and the core, over the contacts that faults left.

Each hop is charged one transfer for every relay that can share it, plus W/16. If that takes over
W/2, or if a buffer cannot hold a payload of each relay, the bytes go in equal *portions*, each of
which starts when the previous one has arrived. Times are floats, and infinite beyond the contacts.
"""

import math
from functools import cached_property

import numpy as np

from orbitsplit.contacts.carrier_routes import COST_PER_STEP, UNREACHABLE, search_costs
from orbitsplit.contacts.rows import (
    CONTACT_DTYPE,
    Rows,
    create_rows,
    merge_overlapping,
    select_rows,
    subtract_contacts,
)
from orbitsplit.units import to_microseconds
from orbitsplit.verify.cycle import ROUND_TRIP_BYTE_COUNT, compute_loss_factor
from orbitsplit.verify.links import Contacts, FloatArray, IntArray
from orbitsplit.verify.run_records import RunRecords

STEPS_PER_PASS_WINDOW = 64  # A carrier's hop ends at a multiple of the step.
MAX_CELL_COUNT = 2**25  # of a table of carriers and steps; a larger job has longer steps
STATUS_BYTES_PER_RELAY = 50


class DeliveryBounds:
    def __init__(self, records: RunRecords, contacts: Contacts) -> None:
        self._records = records
        self._node_table = node_table = records.node_table
        self._rows = _remove_faults(records, contacts)
        window_us, links = records.pass_window_us, records.scenario.links
        end_us = records.end_us + window_us
        self._step_us = max(
            window_us // STEPS_PER_PASS_WINDOW,
            end_us * len(node_table.carriers) // MAX_CELL_COUNT,
            1,
        )
        self._step_count = end_us // self._step_us + 1
        delays_s = [
            item.latency_s + item.late_delay_s * bool(item.late_fraction)
            for item in links.impairments
            if item.tier != "sensor"
        ]
        self._margin_us = window_us / 16 + 2 * to_microseconds(max(delays_s, default=0))
        fractions = [
            item.loss_fraction or 0 for item in links.impairments if item.tier == "crosslink"
        ]
        self._carrier_loss_factor = 1 / (1 - max([links.loss_fraction, *fractions]))
        self._payload_byte_count = records.max_payload_byte_count + ROUND_TRIP_BYTE_COUNT
        self._version_byte_count = records.facts.version_byte_count + ROUND_TRIP_BYTE_COUNT
        self._relay_hops: dict[bool, tuple[Rows, FloatArray, FloatArray]] = {}

    def compute_upload_us(self, relay: int, ready_us: FloatArray, loss_us: float = 0) -> FloatArray:
        """Return U. The relay's own hop takes `loss_us` more."""
        rows, durations_us, portion_count = self._select_passes(relay, is_upload=True)
        durations_us = durations_us + loss_us
        for _ in range(portion_count):
            # From a pass that has begun, or else from the start of the best later one.
            finishes_us = rows["start_us"] + durations_us
            first_us = np.where(
                finishes_us <= rows["end_us"],
                self._look_up(True, rows["destination"], finishes_us),
                np.inf,
            )
            arrivals_us = _find_minimum_from(rows["start_us"], first_us, ready_us)
            times, passes = _pair_with_open(
                ready_us, rows["start_us"], rows["end_us"] - durations_us
            )
            finishes_us = ready_us[times] + durations_us[passes]
            np.minimum.at(
                arrivals_us, times, self._look_up(True, rows["destination"][passes], finishes_us)
            )
            ready_us = arrivals_us + self._compute_terrestrial_us(is_upload=True)
        return ready_us

    def compute_download_us(
        self, relay: int, issued_us: FloatArray, loss_us: float = 0
    ) -> FloatArray:
        """Return D. The relay's own hop takes `loss_us` more."""
        rows, durations_us, portion_count = self._select_passes(relay, is_upload=False)
        durations_us = durations_us + loss_us
        # Each pass is sampled at its start, and at each step while the transfer still fits.
        last_us = np.minimum(rows["end_us"] - durations_us, self._step_count * self._step_us)
        counts = np.ceil((last_us - rows["start_us"]) / self._step_us).clip(min=0).astype(np.int64)
        passes, offsets = _expand_counts(counts)
        starts_us = rows["start_us"][passes] + offsets * float(self._step_us)
        statuses_us = self._look_up(False, rows["source"][passes], starts_us)
        for _ in range(portion_count):
            loaded_us = issued_us + self._compute_terrestrial_us(is_upload=False)
            issued_us = _find_minimum_from(statuses_us, starts_us + durations_us[passes], loaded_us)
        return issued_us

    def list_covered_starts(self, relay: int, times_us: FloatArray) -> FloatArray:
        """Return the first time from each of `times_us` on at which the relay has an uplink."""
        rows = self._select_passes(relay, is_upload=True)[0]
        first_us = _find_minimum_from(rows["end_us"] - 1, rows["start_us"] * 1.0, times_us)
        return np.maximum(first_us, times_us)

    def _count_shared_bytes(self, is_upload: bool) -> float:
        """Return what a hop between carriers is charged. One version serves all relays."""
        relay_count = self._node_table.relay_count
        status_byte_count = self._version_byte_count + relay_count * STATUS_BYTES_PER_RELAY
        byte_count = relay_count * self._payload_byte_count if is_upload else status_byte_count
        return byte_count * self._carrier_loss_factor

    def _compute_terrestrial_us(self, is_upload: bool) -> float:
        links = self._records.scenario.links
        transfer_us = self._count_shared_bytes(is_upload) * 8000 / links.terrestrial_kbit_s
        return transfer_us + to_microseconds(links.terrestrial_latency_s) + self._margin_us

    @cached_property
    def _carrier_links(self) -> Rows:
        rows, limit = self._rows, self._node_table.carriers.stop
        return select_rows(rows, (rows["source"] < limit) & (rows["destination"] < limit))

    @cached_property
    def _portion_counts(self) -> dict[bool, int]:
        """By direction, the portions that the hops between carriers and their buffers need."""
        rows, counts = self._carrier_links, {}
        for is_upload, end in ((True, "source"), (False, "destination")):
            kbit_s = rows["kbit_s"][self._node_table.is_satellite(rows[end])].min(initial=np.inf)
            transfer_us = self._count_shared_bytes(is_upload) * 8000 / kbit_s
            counts[is_upload] = max(math.ceil(transfer_us / (self._records.pass_window_us / 2)), 1)
        byte_count = self._node_table.relay_count * self._records.max_payload_byte_count
        buffer_count = math.ceil(byte_count / self._records.scenario.constellation.buffer_bytes)
        return counts | {True: max(counts[True], buffer_count)}

    @cached_property
    def _costs(self) -> dict[bool, np.ndarray]:
        """By direction, the result of `search_costs`. Downward, the steps go back from the last."""
        rows, step_us, step_count, tables = self._carrier_links, self._step_us, self._step_count, {}
        last_us = (step_count - 1) * step_us
        for is_upload, senders, receivers, starts_us, ends_us in (
            (True, rows["source"], rows["destination"], rows["start_us"], rows["end_us"]),
            (
                False,
                rows["destination"],
                rows["source"],
                last_us - rows["end_us"],
                last_us - rows["start_us"],
            ),
        ):
            byte_count = self._count_shared_bytes(is_upload) / self._portion_counts[is_upload]
            durations_us = byte_count * 8000 / rows["kbit_s"] + self._margin_us
            delays = np.ceil(durations_us / step_us).astype(np.int64)
            firsts = np.maximum(-(-starts_us // step_us), 0)
            ends = np.minimum((ends_us - durations_us) // step_us + 1, step_count - delays)
            hops = np.stack([senders, receivers, firsts, ends.astype(np.int64), delays], axis=1)
            hops = hops[(firsts < ends) & self._node_table.is_satellite(senders)]
            tables[is_upload] = search_costs(hops, self._node_table.stations, step_count)
        return tables

    def _look_up(self, is_upload: bool, satellites: IntArray, times_us: FloatArray) -> FloatArray:
        """Return the arrival at a station, or the time at which the newest status left one."""
        step_us, last_step = self._step_us, self._step_count - 1
        steps = np.ceil(times_us / step_us) if is_upload else last_step - times_us // step_us
        costs = self._costs[is_upload][satellites, steps.clip(0, last_step).astype(np.int64)]
        steps = np.where(costs == UNREACHABLE, np.inf, costs // COST_PER_STEP)
        return (steps if is_upload else last_step - steps) * step_us

    def _select_passes(self, relay: int, is_upload: bool) -> tuple[Rows, FloatArray, int]:
        """Return the relay's contacts, the time of one portion on each, and the portions' count."""
        records, facts = self._records, self._records.facts
        if is_upload not in self._relay_hops:
            self._relay_hops[is_upload] = self._charge_relay_hops(is_upload)
        rows, transfers_us, own_us = self._relay_hops[is_upload]
        node = self._node_table.get_relay_node(relay)
        own = slice(
            *np.searchsorted(rows["source" if is_upload else "destination"], [node, node + 1])
        )
        loss_factor = compute_loss_factor(
            records.scenario, facts.region_names[facts.relay_regions[relay]]
        )
        transfers_us = transfers_us[own] * loss_factor
        usual_us = np.median(transfers_us) if len(transfers_us) else 0
        count = max(
            math.ceil(usual_us / (records.pass_window_us / 2)), self._portion_counts[is_upload]
        )
        # A buffer's space is booked for as much of a payload as the pass can carry.
        whole_us = (own_us[own] * loss_factor).clip(max=records.pass_window_us / 2)
        return rows[own], np.maximum(transfers_us / count, whole_us) + self._margin_us, count

    def _charge_relay_hops(self, is_upload: bool) -> tuple[Rows, FloatArray, FloatArray]:
        """Return the contacts by relay, and on each the time of all sharers' transfers, and of one."""
        links = self._records.scenario.links
        relay_end, satellite_end = ("source", "destination")[:: 1 if is_upload else -1]
        rows = select_rows(self._rows, self._node_table.is_relay(self._rows[relay_end]))
        rows = select_rows(rows, np.argsort(rows[relay_end], kind="stable"))
        offsets_us = rows[satellite_end] * (float(rows["end_us"].max(initial=0)) + 1)
        starts_us, ends_us = offsets_us + rows["start_us"], offsets_us + rows["end_us"]
        sharer_counts = np.searchsorted(np.sort(starts_us), ends_us)
        sharer_counts -= np.searchsorted(np.sort(ends_us), starts_us, side="right")
        sharer_counts = sharer_counts.clip(1, self._node_table.relay_count)
        byte_count = self._payload_byte_count if is_upload else self._version_byte_count
        budget_kbit_s = (
            links.satellite_uplink_kbit_s if is_upload else links.satellite_downlink_kbit_s
        )
        own_us = byte_count * 8000 / rows["kbit_s"].clip(max=budget_kbit_s)
        # A budget is granted in whole transfers, so the relay's own follows those of all others.
        return rows, (sharer_counts - 1) * byte_count * 8000 / budget_kbit_s + own_us, own_us


def _remove_faults(records: RunRecords, contacts: Contacts) -> Rows:
    """Return the parts of `contacts` that no fault cut or slowed."""
    columns = (contacts.source, contacts.destination, contacts.start_us, contacts.end_us)
    rows = create_rows(CONTACT_DTYPE, *columns, contacts.kbit_s, 0)
    for fault in records.faults.faults:
        is_source, is_destination = (
            np.isin(rows[end], fault.nodes) for end in ("source", "destination")
        )
        is_affected = is_source | is_destination
        if fault.kind == "partition":
            is_crosslink = records.node_table.is_crosslink(rows["source"], rows["destination"])
            is_affected = is_crosslink & (is_source != is_destination)
        removed = select_rows(
            rows, is_affected & (rows["start_us"] < fault.end_us) & (fault.time_us < rows["end_us"])
        )
        if len(removed) and fault.time_us < fault.end_us:
            removed["start_us"] = removed["start_us"].clip(min=fault.time_us)
            removed["end_us"] = removed["end_us"].clip(max=fault.end_us)
            rows = subtract_contacts(rows, merge_overlapping(removed))
    return rows


def _find_minimum_from(keys: np.ndarray, values: FloatArray, lowest_keys: FloatArray) -> FloatArray:
    """Return for each of `lowest_keys` the lowest value whose key is at least that, or infinity."""
    order = np.argsort(keys)
    minima = np.minimum.accumulate(np.append(values[order], np.inf)[::-1])[::-1]
    result: FloatArray = minima[np.searchsorted(keys[order], lowest_keys)]
    return result


def _pair_with_open(
    times_us: FloatArray, starts_us: np.ndarray, ends_us: FloatArray
) -> tuple[IntArray, IntArray]:
    """Return the indices of each time and each closed interval that contains it."""
    order = np.argsort(times_us)
    firsts = np.searchsorted(times_us[order], starts_us)
    counts = np.searchsorted(times_us[order], ends_us, side="right") - firsts
    intervals, offsets = _expand_counts(counts.clip(min=0))
    return order[firsts[intervals] + offsets], intervals


def _expand_counts(counts: IntArray) -> tuple[IntArray, IntArray]:
    """Return each index of `counts` that many times, and beside it the numbers from 0."""
    indices = np.repeat(np.arange(len(counts)), counts)
    return indices, np.arange(len(indices)) - (np.cumsum(counts) - counts)[indices]
