"""W is not longer than the contact plan makes it, because every deadline grows with it.

A job can end within the plan's first hours, whose median pass W is. So unless the passes in
`contacts.csv` confirm W, it is compared with the planned passes in `run.json`. Formats 1 to 4 lack
those, so their plan is built again, if that needs no file.
"""

from collections import Counter

import numpy as np

from orbitsplit.contacts.plan import build_contact_plan
from orbitsplit.errors import InputError
from orbitsplit.fleet.relays import build_relays
from orbitsplit.scenario import list_input_files
from orbitsplit.units import to_microseconds, to_seconds
from orbitsplit.verify.contact_table import ContactTable, compute_median, count_values
from orbitsplit.verify.links import Contacts
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

_MIN_PASS_COUNT = 30  # Each is below the median with probability 1/2.


def check_pass_window(records: RunRecords, check: Check, contacts: ContactTable) -> None:
    durations_us, pass_count = Counter[float](), 0
    for counts, group_pass_count in records.map_items(
        lambda group: _count_pass_durations(records, contacts.select_uplink_group(group)),
        contacts.list_uplink_groups(),
    ):
        durations_us.update(counts)
        pass_count += group_pass_count
    window_us, scenario = records.pass_window_us - records.slot_us, records.scenario
    if durations_us:
        check.measures["median_pass_s"] = to_seconds(median_us := compute_median(durations_us))
        if window_us <= median_us:
            return
    subject = f"run.json has pass_window_s = {records.facts.pass_window_s:g}"
    try:
        planned_us = _compute_planned_window_us(records)
    except InputError as error:
        if window_us <= max(durations_us, default=0):
            return
        if (
            pass_count >= _MIN_PASS_COUNT
            and scenario.constellation.kind != "contact_plan"  # Its W is that of the whole file.
            and not (scenario.links.always_connected or scenario.links.contact_early_end_fraction)
        ):
            check.add_violation(
                f"{subject}, but the longest of {durations_us.total():,} passes in contacts.csv is "
                f"{format_time(max(durations_us))}"
            )
        else:
            check.omissions.append(f"W, which is above every pass in contacts.csv ({error})")
        return
    if window_us > planned_us:
        check.add_violation(f"{subject}, but the plan's median pass is {format_time(planned_us)}")


def _compute_planned_window_us(records: RunRecords) -> int:
    """Raise InputError if the run directory does not show the planned passes."""
    scenario, counts = records.scenario, records.facts.planned_pass_counts
    if counts:
        durations_s = np.repeat(list(map(float, counts)), list(counts.values()))
        return to_microseconds(float(np.median(durations_s)))
    if scenario.links.rate_factory:
        raise InputError("the plan needs the code of links.rate_factory")
    for key in list_input_files(scenario):
        if key.startswith(("fleet.", "constellation.")):
            raise InputError(f"the plan needs the file of {key}")
    return build_contact_plan(scenario, build_relays(scenario)).pass_window_us


def _count_pass_durations(records: RunRecords, rows: Contacts) -> tuple[Counter[float], int]:
    """Return the durations of the whole passes in the uplinks `rows`, and the regions' number of passes."""
    node_table, durations_us = records.node_table, Counter[float]()
    is_last = np.ones(len(rows.source), bool)  # of a pass, which may have several adjacent rows
    is_last[:-1] = (np.diff(rows.source) != 0) | (np.diff(rows.destination) != 0)
    is_last[:-1] |= rows.start_us[1:] != rows.end_us[:-1]
    uplinks = rows.select_rows(np.roll(is_last, 1))
    count_values(durations_us, (rows.end_us[is_last] - uplinks.start_us)[uplinks.start_us > 0])
    uplinks = uplinks.select_rows(uplinks.start_us > 0)
    # The relays of a region see the same pass, so they are not independent samples.
    regions = np.array(records.facts.relay_regions)[node_table.get_relay_index(uplinks.source)]
    return durations_us, len(np.unique(regions * node_table.disk_node_limit + uplinks.destination))
