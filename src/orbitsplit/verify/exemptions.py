"""The faults beyond the promises, and the periods that they exempt.

They are a third loss within 3W, and a partition that separates the replicas' quorum from the
satellites that the relays can reach. A job that is killed and resumed has lost every satellite.
A partition that the contacts have without any fault exempts nothing.
"""

import itertools
from collections.abc import Collection, Iterator
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from orbitsplit.records import events
from orbitsplit.units import NEVER_US
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.faults import QUORUM_SIZE, REPLICA_COUNT, Loss, list_third_losses
from orbitsplit.verify.ground_links import RateLimit
from orbitsplit.verify.intervals import Interval, merge_intervals
from orbitsplit.verify.links import Contacts, count_hops
from orbitsplit.verify.run_records import RunRecords

# Connectivity is evaluated at each start and end of a fault, and this often in between.
_SAMPLES_PER_PASS_WINDOW = 16


class Exemptions(NamedTuple):
    periods: list[Interval]  # merged; each includes W/2 for recovery
    partitions: list[RateLimit]  # the live satellites that a fault kept from the quorum


def find_exemptions(
    records: RunRecords, contacts: ContactTable, start_us: int, end_us: int
) -> Exemptions:
    """Return the exemptions that can affect the range."""
    recovery_us = records.pass_window_us // 2
    periods, partitions = list_repair_periods(records, records.involved_losses), []
    for first_us, last_us, unreachable, is_separated in _sample_partitions(
        records, contacts, max(start_us - recovery_us, 0), end_us
    ):
        if is_separated:
            periods.append((first_us, last_us + recovery_us))
        if unreachable:
            partitions.append(RateLimit(first_us, last_us, unreachable, 0.0))
    return Exemptions(merge_intervals(periods), partitions)


def list_repair_periods(records: RunRecords, losses: list[Loss]) -> list[Interval]:
    """Return the periods that a resume or a third of `losses` exempts.

    A round that closes afterwards and commits shows that the replicas are repaired.
    """
    window_us = records.pass_window_us
    periods = [
        (loss_us, min(end_us, records.find_next_close_us(loss_us)))
        for loss_us, end_us in list_third_losses(losses, 3 * window_us)
    ]
    periods += [
        (
            records.find_halt_us(row.time_us),
            min(row.time_us + 3 * window_us, records.find_next_close_us(row.time_us)),
        )
        for row in records.get_rows(events.ColdStarted)
        if row.reason == "resume"
    ]
    periods = [(first_us, last_us + window_us // 2) for first_us, last_us in periods]
    return periods + records.exempt_periods


def _sample_partitions(
    records: RunRecords, contacts: ContactTable, start_us: int, end_us: int
) -> Iterator[tuple[int, int, list[int], bool]]:
    """Yield periods, the satellites cut off from the quorum, and whether that is an exemption."""
    relay_count = records.node_table.relay_count
    near = contacts.select_overlapping(start_us, end_us)
    crosslinks = near.select_crosslinks(records.node_table)
    uplinks = near.select_uplinks(records.node_table)
    step_us = max(1, records.pass_window_us // _SAMPLES_PER_PASS_WINDOW)
    times_us = {*range(start_us, end_us, step_us), end_us}
    times_us.update(records.roles.list_change_times_us(start_us, end_us))
    for fault in records.faults.faults:
        times_us.update(time for time in (fault.time_us, fault.end_us) if start_us < time < end_us)
    for time_us, next_us in itertools.pairwise(sorted(times_us)):
        components = list_components(records, crosslinks, time_us)
        live = set().union(*components)
        quorum_side = _find_unexempted_side(records, crosslinks, components, time_us)
        in_view = uplinks.select_overlapping(time_us, time_us)
        covered_count, served_count = (
            len(np.unique(in_view.source[np.isin(in_view.destination, list(satellites))]))
            for satellites in (live, quorum_side)
        )
        is_separated = not quorum_side or (
            not records.node_table.has_carriers
            and served_count < covered_count
            and 2 * served_count < relay_count
        )
        yield time_us, next_us, sorted(live - quorum_side), is_separated


def _find_unexempted_side(
    records: RunRecords, crosslinks: Contacts, components: list[set[int]], time_us: int
) -> set[int]:
    """Return the live satellites that no fault separates from a quorum, although the plan may."""
    live, quorum_side = set().union(*components), find_quorum_side(records, components, time_us)
    if len(components) <= 1:
        return quorum_side
    planned = split_satellites(crosslinks, time_us, set(records.node_table.packet_routers))
    if planned_side := find_quorum_side(records, planned, time_us):
        return quorum_side and quorum_side | (live - planned_side)
    return find_quorum_side(records, [live], time_us)


def list_components(
    records: RunRecords, crosslinks: Contacts, time_us: int, omitted: Collection[int] = ()
) -> list[set[int]]:
    """Return the sets of live satellites, less `omitted`, that the crosslinks connect at `time_us`."""
    faults = records.faults
    remaining = {
        satellite
        for satellite in records.node_table.packet_routers
        if satellite not in omitted and not faults.is_silent(satellite, time_us, time_us)
    }
    for fault in faults.faults:
        if fault.kind == "partition" and fault.time_us <= time_us < fault.end_us:
            crosslinks = crosslinks.select_rows(
                np.isin(crosslinks.source, fault.nodes)
                == np.isin(crosslinks.destination, fault.nodes)
            )
    return split_satellites(crosslinks, time_us, remaining)


def iterate_quorum_sides(
    records: RunRecords,
    contacts: ContactTable,
    start_us: int,
    end_us: int,
    omitted: Collection[int] = (),
) -> Iterator[tuple[int, set[int]]]:
    """Yield `start_us` and each time in the closed range at which it can shrink, with that side."""
    crosslinks = contacts.select_overlapping(start_us, end_us).select_crosslinks(records.node_table)
    edges_us = {end_us, *crosslinks.end_us.tolist()}
    edges_us.update(row.time_us for row in records.faults.faults)
    for time_us in {start_us, *(edge_us for edge_us in edges_us if start_us < edge_us <= end_us)}:
        components = list_components(records, crosslinks, time_us, omitted)
        yield time_us, find_quorum_side(records, components, time_us)


def split_satellites(crosslinks: Contacts, time_us: int, satellites: set[int]) -> list[set[int]]:
    """Return the sets whose members reach each other in both directions."""
    remaining, components = set(satellites), []
    reversed_links = replace(
        crosslinks, source=crosslinks.destination, destination=crosslinks.source
    )
    graphs = [links.list_neighbors(time_us, remaining) for links in (crosslinks, reversed_links)]
    while remaining:
        components.append(remaining.intersection(*(count_hops(g, min(remaining)) for g in graphs)))
        remaining -= components[-1]
    return components


def find_quorum_side(
    records: RunRecords, components: list[set[int]], time_us: int, has_crashes: bool = True
) -> set[int]:
    """Return the component that holds a quorum of each set of voters, or the empty set."""
    live = set().union(*components)
    components = sorted(
        (component for component in components if len(component) >= QUORUM_SIZE),
        key=len,
        reverse=True,
    )
    voter_sets = records.roles.list_voter_sets(time_us)
    if not voter_sets:
        aggregator = records.roles.find_aggregator(time_us)
        components.sort(key=lambda component: aggregator not in component)

    def count_voters(component: set[int], boots_us: dict[int, int]) -> int:
        voters, overdue = component.intersection(boots_us), set()
        for loss in records.involved_losses if has_crashes else ():
            # A restarted satellite is no voter until a later set admits its new incarnation.
            boot_us = boots_us.get(loss.satellite, NEVER_US)
            if loss.is_crash and boot_us <= loss.time_us <= time_us and boot_us < loss.end_us:
                voters.discard(loss.satellite)
                if loss.time_us <= time_us - 3 * records.pass_window_us:
                    overdue.add(loss.satellite)
        # A replica that a live satellite should have replaced by now exempts nothing.
        replaced_count = min(len(overdue), len(live - (boots_us.keys() - overdue)))
        return len(voters) + replaced_count + REPLICA_COUNT - len(boots_us)  # and the unlisted

    for component in components:
        if all(count_voters(component, boots_us) >= QUORUM_SIZE for boots_us in voter_sets):
            return component
    return set()
