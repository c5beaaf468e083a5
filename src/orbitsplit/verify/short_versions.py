"""P2: under `buffer` and `all`, a version holds too few contributions only if a deadline needs it.

Such a round lasts at least W, unless a gap in coverage, a rotation or the drain closes it earlier.
In a split constellation, so does a gap in the replicas' quorum.
A gap needs no early close if enough relays can complete a cycle within W/2 from any time despite it.
Where a longer gap may follow, the version is only counted.
Without a deadline, only a rotation, the drain or a refused contribution can leave a version short.
"""

from collections import defaultdict

from orbitsplit.records import events
from orbitsplit.units import NEVER_US, compute_transmission_us, to_microseconds
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.deadlines import measure_cycle_costs
from orbitsplit.verify.exemptions import iterate_quorum_sides
from orbitsplit.verify.intervals import measure_overlap_us, merge_intervals, unite_intervals
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

# A close is planned for two rounds of up to 3W, and a training that slow sensors prolong.
_PLANNED_WINDOW_COUNT = 9
_RECEIVER_COUNT = 3  # A close is planned so that this many relays get its version in time.


def check_short_versions(records: RunRecords, check: Check) -> None:
    scenario, contacts, window_us = records.scenario, records.contacts, records.pass_window_us
    required_count = scenario.round.get_contribution_count(records.node_table.relay_count)
    if required_count is None or contacts is None:
        return
    uplinks = (part.select_uplinks(records.node_table) for part in contacts.iterate_parts())
    covered = merge_intervals(
        period for part in uplinks for period in unite_intervals(part.start_us, part.end_us)
    )
    horizon_us = _PLANNED_WINDOW_COUNT * window_us
    horizon_us += to_microseconds(records.facts.training_duration_s)
    # A resume can follow an earlier drain, whose `TrainingStopped` row it has removed.
    resumes = [row for row in records.get_rows(events.ColdStarted) if row.reason == "resume"]
    start_us = resumes[-1].time_us if resumes else 0
    stop_us = min(
        (row.time_us for row in records.get_rows(events.TrainingStopped)), default=NEVER_US
    )
    phases, short_count = scenario.list_phases(), 0
    duration_s = records.facts.round_duration_s
    if duration_s is None or scenario.before_fork:
        duration_s = max(phase.round.duration_s for phase in phases)
    can_be_long = to_microseconds(duration_s) > 3 * window_us
    refused_relays = defaultdict(set)  # by base version, if sent before that round's close
    for sent in records.work.outcomes.defective_results:
        child = records.manifests.get(sent.base_version + 1)
        if child and sent.time_us <= to_microseconds(child.time_s):
            refused_relays[sent.base_version].add(sent.relay)
    for number, manifest in records.manifests.items():
        parent, count = records.manifests.get(number - 1), len(manifest.relays)
        close_us = to_microseconds(manifest.time_s)
        if parent is None or count >= required_count or close_us >= stop_us:
            continue
        short_count += 1
        open_us = to_microseconds(parent.time_s)
        has_handoff = phases[scenario.find_phase_index(number - 1)].round.handoff
        if not scenario.round.commit_deadline:
            omitted_relays = refused_relays[number - 1].difference(manifest.relays)
            is_explained = count + len(omitted_relays) >= required_count
            if has_handoff and start_us <= open_us and not is_explained:
                absent_relays = set(range(records.node_table.relay_count)).difference(
                    manifest.relays
                )
                log_names = records.list_relay_logs(absent_relays)  # They may lack a refusal.
                check.add_finding(
                    f"version {number} holds {count} contributions, but round.commit_rule = "
                    f'"{scenario.round.commit_rule}" requires {required_count}, and '
                    "round.commit_deadline = false",
                    records.interruptions.has_gap(open_us, close_us, *log_names),
                )
        elif (
            not can_be_long  # A long round's close also depends on which relays are covered.
            and start_us <= open_us
            and close_us - open_us < window_us
            and has_handoff
            and (
                measure_overlap_us(covered, open_us, open_us + horizon_us) == horizon_us
                or _has_only_brief_gaps(records, contacts, open_us, open_us + horizon_us)
            )
            and not _has_quorum_gap(records, contacts, open_us, close_us)
        ):
            check.add_finding(
                f"version {number} holds {count} contributions, but round.commit_rule = "
                f'"{scenario.round.commit_rule}" requires {required_count}, and its round closed '
                f"after only {format_time(close_us - open_us)}, although no gap in coverage needed that",
                records.interruptions.has_gap(open_us, close_us),
            )
    if short_count:
        check.notes.append(f"{short_count} versions hold fewer than {required_count} contributions")


def _has_quorum_gap(
    records: RunRecords, contacts: ContactTable, open_us: int, close_us: int
) -> bool:
    """Return whether a split core's replicas had no quorum in the round, or just around it.

    The plan has the gaps in steps of at most W/8, and a close precedes one by a tick and a write.
    """
    if records.node_table.core_mode != "split":
        return False
    step_us = records.pass_window_us // 8
    write_us = measure_cycle_costs(records, records.facts.update_byte_count).quorum_write_us
    period = max(open_us - step_us, 0), close_us + 2 * step_us + write_us
    return not all(side for _, side in iterate_quorum_sides(records, contacts, *period))


def _has_only_brief_gaps(
    records: RunRecords, contacts: ContactTable, start_us: int, end_us: int
) -> bool:
    """Return whether enough relays' cycles take at most W/2, with all their gaps in the range."""
    node_table, links = records.node_table, records.scenario.links
    costs = measure_cycle_costs(records, records.facts.update_byte_count)
    near = contacts.select_overlapping(start_us, end_us)
    served_count = 0
    for node in node_table.relays:
        cycle_us = to_microseconds(records.facts.training_duration_s) + costs.quorum_write_us
        for nodes, byte_count, budget_kbit_s in (
            (near.destination, costs.fetch_byte_count, links.satellite_downlink_kbit_s),
            (near.source, costs.upload_byte_count, links.satellite_uplink_kbit_s),
        ):
            own = near.select_rows((nodes == node) & (near.kbit_s > 0))
            periods = merge_intervals(zip(own.start_us.tolist(), own.end_us.tolist(), strict=True))
            cycle_us += end_us - start_us - measure_overlap_us(periods, start_us, end_us)
            kbit_s = own.kbit_s.min(initial=budget_kbit_s)
            cycle_us += costs.round_trip_us + compute_transmission_us(byte_count, kbit_s)
        served_count += cycle_us <= records.pass_window_us // 2
    return served_count >= max(
        node_table.relay_count / 2, min(node_table.relay_count, _RECEIVER_COUNT)
    )
