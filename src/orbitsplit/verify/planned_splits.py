"""F1: whether a handoff before a planned split of the crosslinks would have avoided a late one."""

from orbitsplit.records.events import TermStarted
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.deadlines import measure_cycle_costs
from orbitsplit.verify.exemptions import find_quorum_side, list_components
from orbitsplit.verify.intervals import has_time_in_range, merge_intervals
from orbitsplit.verify.links import Contacts
from orbitsplit.verify.run_records import RunRecords


def is_split_avoidable(
    records: RunRecords, contacts: ContactTable, term: TermStarted, held_until_us: int
) -> bool:
    """Return whether one other satellite could have held the round until `held_until_us`.

    It must receive the round during one quorum write within `term`, and from then on keep a quorum
    and not set. The plan does not foresee a fault, so the result is False after a recent one.
    """
    faults, node_table = records.faults, records.node_table
    since_us = term.time_us - records.pass_window_us
    if has_time_in_range(faults.cold_starts_us, since_us, held_until_us) or any(
        first_us <= held_until_us and since_us <= last_us
        for first_us, last_us in records.exempt_periods
        + [
            (item.time_us, item.end_us)
            for item in faults.faults
            if faults.list_satellite_victims(item)
        ]
    ):
        return False
    costs = measure_cycle_costs(records, records.max_payload_byte_count)
    near = contacts.select_overlapping(term.time_us, held_until_us)
    crosslinks = near.select_crosslinks(node_table)
    # The write's duration assumes the median rate.
    crosslinks = crosslinks.select_rows(crosslinks.kbit_s >= records.crosslink_kbit_s)
    uplinks = near.select_uplinks(node_table)
    edges_us = {term.time_us, *crosslinks.start_us.tolist(), *crosslinks.end_us.tolist()}
    holders, arrival_us = set(node_table.core_nodes) - {term.satellite}, term.pass_end_us
    for time_us in sorted(
        (edge for edge in edges_us if term.time_us <= edge < held_until_us), reverse=True
    ):
        side = find_quorum_side(records, list_components(records, crosslinks, time_us), time_us)
        holders &= side
        if term.satellite not in side:
            arrival_us = min(arrival_us, time_us)
        elif time_us + costs.quorum_write_us <= arrival_us:
            return not all(_has_set(uplinks, item, arrival_us, held_until_us) for item in holders)
    return False


def _has_set(uplinks: Contacts, satellite: int, start_us: int, end_us: int) -> bool:
    own = uplinks.select_rows(uplinks.destination == satellite)
    passes = merge_intervals(zip(own.start_us.tolist(), own.end_us.tolist(), strict=True))
    return any(start_us < set_us < end_us for _, set_us in passes)
