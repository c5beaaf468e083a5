"""The causes for which F1 accepts a late or failed handoff. docs/reference/guarantees.md lists them."""

from orbitsplit.records import events
from orbitsplit.units import NEVER_US, SECOND_US
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.deadlines import measure_cycle_costs
from orbitsplit.verify.exemptions import (
    find_exemptions,
    find_quorum_side,
    iterate_quorum_sides,
    list_components,
    list_repair_periods,
    split_satellites,
)
from orbitsplit.verify.faults import is_disconnecting
from orbitsplit.verify.intervals import (
    Interval,
    add_running_time,
    find_time_inside,
    has_time_in_range,
    invert_intervals,
    measure_overlap_us,
    merge_intervals,
)
from orbitsplit.verify.links import Contacts, concatenate_contacts
from orbitsplit.verify.run_records import RunRecords

# A term over no region need not end for a pass that is further ahead.
_SUCCESSOR_HORIZON_US = 4 * 3600 * SECOND_US


def find_exemption(
    records: RunRecords,
    term: events.TermStarted,
    offers: list[events.HandoffStarted],
    held_until_us: int,
) -> str | None:
    """Return why the aggregator of `term` held the round after it set, or None without a cause."""
    contacts, set_us = records.contacts, term.pass_end_us
    if held_until_us <= set_us:
        return "the fleet was stopped for a cold start"
    if contacts is None:
        return "not judged without contacts.csv"
    if not _find_successor_uptime(records, contacts, term.satellite, set_us, NEVER_US):
        return "no other satellite had a pass to come"
    if is_overdue(records, term, held_until_us):
        return None
    # F1 is kept once the successor has the state. A fault or a lost vote can delay its first write.
    has_arrived = any(
        row.predecessor == term.satellite and term.time_us <= row.time_us <= set_us
        for row in records.get_rows(events.HandoffArrived)
    )
    last_us = _find_last_chance_us(records, contacts, term)
    is_excusable = has_arrived or _is_obstructed(records, contacts, term, last_us)
    fault_us = find_crash_us(records, term)  # from which the recovery's clock runs
    if has_time_in_range(
        records.faults.cold_starts_us, set_us - records.pass_window_us // 2, set_us
    ) or (
        fault_us is None and is_excusable and has_fault_intervened(records, offers, last_us, set_us)
    ):
        fault_us = set_us
    if fault_us is not None and held_until_us <= _find_recovery_end_us(
        records, contacts, fault_us, held_until_us
    ):
        return "a satellite fault intervened"
    if is_excusable and is_disconnected(records, set_us, set_us):
        return "the crosslinks were disconnected"
    links = records.scenario.links
    has_message_loss = (
        has_unreliable_crosslinks(records, term.time_us, held_until_us)
        or links.loss_fraction
        or any(item.tier == "crosslink" and item.loss_fraction for item in links.impairments)
    )
    if has_message_loss and has_arrived and held_until_us - set_us <= records.pass_window_us // 2:
        return "the handoff arrived in time, but the crosslinks lose messages"
    return None


def find_crash_us(records: RunRecords, term: events.TermStarted) -> int | None:
    """Return when the aggregator of `term` first crashed, if that was before it set."""
    times_us = (
        fault.time_us
        for fault in records.faults.list_node_faults(term.satellite)
        if fault.kind == "crash" and term.time_us < fault.end_us
    )
    return next((time_us for time_us in times_us if time_us <= term.pass_end_us), None)


def _select_planned_crosslinks(
    records: RunRecords, contacts: ContactTable, start_us: int, end_us: int
) -> Contacts:
    parts = [
        item.select_overlapping(start_us, end_us) for item in (contacts, records.closed_contacts)
    ]
    return concatenate_contacts(parts).select_crosslinks(records.node_table)


def _has_planned_quorum(
    records: RunRecords, planned: Contacts, aggregator: int, time_us: int
) -> bool:
    components = split_satellites(planned, time_us, set(records.node_table.packet_routers))
    return aggregator in find_quorum_side(records, components, time_us, has_crashes=False)


def _find_last_chance_us(
    records: RunRecords, contacts: ContactTable, term: events.TermStarted
) -> int:
    """Return the last time until its setting at which the plan gave the aggregator a quorum."""
    start_us, set_us = min(term.time_us, term.pass_end_us), term.pass_end_us
    planned = _select_planned_crosslinks(records, contacts, start_us, set_us)
    edges_us = {set_us, *(planned.end_us[planned.end_us <= set_us] - 1).tolist()}
    for time_us in sorted(edges_us, reverse=True):
        if _has_planned_quorum(records, planned, term.satellite, time_us):
            return time_us
    return start_us


def _is_obstructed(
    records: RunRecords, contacts: ContactTable, term: events.TermStarted, last_us: int
) -> bool:
    """Return whether faults kept the aggregator from a quorum during the last possible handoff.

    That is one quorum write before `last_us`. A slowed satellite counts as cut off only if the
    write would not fit, at its rate, between the start of that fault and `last_us`.
    """
    write_us = measure_cycle_costs(records, records.max_payload_byte_count).quorum_write_us
    start_us = max(last_us - write_us, 0)
    periods = list_repair_periods(records, records.involved_losses)
    if measure_overlap_us(merge_intervals(periods), start_us, last_us + 1):
        return True
    slowed = {
        node
        for fault in records.faults.faults
        if fault.kind == "link_outage"
        and fault.time_us <= last_us
        and start_us <= fault.end_us
        and (last_us - fault.time_us) * fault.rate_factor < write_us
        for node in fault.nodes
    }
    planned = _select_planned_crosslinks(records, contacts, start_us, last_us)
    return any(
        term.satellite not in side
        and _has_planned_quorum(records, planned, term.satellite, time_us)
        for time_us, side in iterate_quorum_sides(records, contacts, start_us, last_us, slowed)
    )


def _find_recovery_end_us(
    records: RunRecords, contacts: ContactTable, start_us: int, end_us: int
) -> int:
    """Return `start_us` plus W/2 for each victim of a fault since W before it, as in P4's cycle.

    That clock stops during an exemption, a partition, and the pause or outage of a satellite.
    A fault without an involved victim does not count.
    """
    faults, window_us = records.faults, records.pass_window_us
    stopped, victim_count = find_exemptions(records, contacts, start_us, end_us).periods, 0
    for fault in faults.faults:
        last_us = fault.time_us if fault.kind == "crash" else fault.end_us
        if fault.time_us > end_us or last_us < start_us - window_us:
            continue
        first_us = max(fault.time_us, start_us - window_us)
        victims = faults.list_satellite_victims(fault)
        if any(records.roles.is_involved(node, first_us, end_us) for node in victims):
            victim_count += len(victims)
            stopped.append((fault.time_us, last_us))
    duration_us = max(victim_count, 1) * window_us // 2
    return add_running_time(merge_intervals(stopped), start_us, duration_us)


def _find_successor_uptime(
    records: RunRecords, contacts: ContactTable, aggregator: int, start_us: int, end_us: int
) -> list[Interval]:
    """Return when any other satellite is live that is also live in a ground contact in the range."""
    uptime: list[Interval] = []
    counted = {aggregator}
    for part in contacts.iterate_parts(start_us, end_us):
        rows = part.select_uplinks(records.node_table)
        rows = rows.select_rows(rows.start_us < end_us)
        for satellite in set(rows.destination.tolist()) - counted:
            faults = filter(is_disconnecting, records.faults.list_node_faults(satellite))
            live = invert_intervals(merge_intervals((item.time_us, item.end_us) for item in faults))
            if live == [(0, NEVER_US)]:
                return live
            own = rows.select_rows(rows.destination == satellite)
            passes = zip(own.start_us.clip(min=start_us).tolist(), own.end_us.tolist(), strict=True)
            if any(find_time_inside(live, rise_us) < set_us for rise_us, set_us in passes):
                uptime += live
                counted.add(satellite)
    return merge_intervals(uptime)


def is_overdue(records: RunRecords, term: events.TermStarted, held_until_us: int) -> bool:
    """Return whether the round was held for 3W after setting, free of faults beyond the promises."""
    limit_us, contacts = 3 * records.pass_window_us, records.contacts
    if contacts is None or held_until_us - term.pass_end_us <= limit_us:
        return False
    exemptions = find_exemptions(records, contacts, term.pass_end_us, held_until_us)
    # The round cannot move while the satellite with the next pass is cut off.
    successor = _find_next_satellite(records, contacts, term)
    periods = merge_intervals(
        exemptions.periods
        + [
            (item.start_us, item.end_us)
            for item in exemptions.partitions
            if successor in item.nodes
        ]
    )
    while (deadline_us := add_running_time(periods, term.pass_end_us, limit_us)) < held_until_us:
        uptime = _find_successor_uptime(
            records, contacts, term.satellite, deadline_us, deadline_us + _SUCCESSOR_HORIZON_US
        )
        # A term over no region has no better holder while every satellite with a pass is silent.
        stopped = merge_intervals(periods + invert_intervals(uptime))
        if term.anchor_region >= 0 or stopped == periods:
            return bool(uptime)
        periods = stopped
    return False


def _find_next_satellite(
    records: RunRecords, contacts: ContactTable, term: events.TermStarted
) -> int | None:
    """Return the other satellite whose pass, of those that outlast the aggregator's, begins first."""
    candidates: list[tuple[int, int, int]] = []
    for part in contacts.iterate_parts(term.pass_end_us):
        rows = part.select_uplinks(records.node_table)
        rows = rows.select_rows(rows.destination != term.satellite)
        if term.anchor_region < 0 and term.cause != "takeover":
            # The round has just left that pass.
            predecessor = records.roles.find_aggregator(term.time_us - 1)
            rows = rows.select_rows(
                (rows.destination != predecessor) | (rows.start_us > term.time_us)
            )
        rows = rows.select_rows(rows.start_us == rows.start_us.min(initial=NEVER_US))
        candidates += zip(rows.start_us, rows.source, rows.destination.tolist(), strict=True)
    return int(min(candidates)[2]) if candidates else None


def has_fault_intervened(
    records: RunRecords, offers: list[events.HandoffStarted], start_us: int, end_us: int
) -> bool:
    """Return whether a fault hit a satellite involved in the range, or within W before it.

    A silent replica or successor is replaced within W, so an older loss exempts nothing.
    """
    faults, since_us = records.faults, start_us - records.pass_window_us
    parties = {node for offer in offers for node in (offer.satellite, offer.successor)}
    if has_time_in_range(faults.cold_starts_us, start_us, end_us) or any(
        faults.is_silent(node, since_us, end_us) for node in parties
    ):
        return True
    for fault in faults.faults:
        last_us = fault.time_us if fault.kind == "crash" else fault.end_us
        victims = set(faults.list_satellite_victims(fault))
        if not victims or fault.time_us > end_us or last_us < since_us:
            continue
        first_us = max(fault.time_us, since_us)
        sides = [victims]
        if fault.kind == "partition":  # It matters only with involved satellites on both sides.
            sides.append(set(records.node_table.packet_routers) - victims)
        if all(
            side & parties
            or any(records.roles.is_involved(node, first_us, end_us) for node in side)
            for side in sides
        ):
            return True
    return False


def has_unreliable_crosslinks(records: RunRecords, start_us: int, end_us: int) -> bool:
    """Return whether a planned crosslink was closed in the range, or crosslinks can delay messages."""
    closed = records.closed_contacts.select_overlapping(start_us, end_us)
    return bool(len(closed.select_crosslinks(records.node_table).source)) or any(
        item.tier == "crosslink" and item.late_fraction
        for item in records.scenario.links.impairments
    )


def is_disconnected(records: RunRecords, start_us: int, end_us: int) -> bool:
    """Return whether the real crosslinks separated involved satellites in the closed range."""
    contacts = records.contacts
    if contacts is None or any(
        first <= end_us and start_us < last for first, last in records.exempt_periods
    ):
        return True
    crosslinks = contacts.select_overlapping(start_us, end_us).select_crosslinks(records.node_table)
    # Only the end of a contact can disconnect satellites.
    for time_us in sorted({start_us, *crosslinks.end_us[crosslinks.end_us < end_us].tolist()}):
        sides = list_components(records, crosslinks, time_us)
        involved_sides = (
            any(records.roles.is_involved(node, start_us, end_us) for node in side)
            for side in sides
        )
        if len(sides) > 1 and sum(involved_sides) > 1:
            return True
    return False
