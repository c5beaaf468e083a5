"""P4: some relay first receives a new version in every eligible interval of 3W.

A gap is the time between two such receptions. Its eligible part runs from the first start of an
eligible, unexcused interval to the gap's end, so the promise is that no such part exceeds 3W.
"""

import itertools
import statistics

import numpy as np

from orbitsplit.units import to_microseconds, to_seconds
from orbitsplit.verify.eligibility import Eligibility
from orbitsplit.verify.exemptions import list_excused_periods, sample_partitions
from orbitsplit.verify.intervals import Interval, merge_intervals
from orbitsplit.verify.links import Contacts
from orbitsplit.verify.run_records import RunRecords, format_time
from orbitsplit.verify.verdict import Check

_MIN_PASS_COUNT = 30  # Each is below the median with probability 1/2.


def check_progress(records: RunRecords, check: Check) -> None:
    _check_uploads(records, check)
    contacts = records.contacts
    if contacts is None:
        report_missing_contacts(records, check, "commit gaps")
        return
    _check_pass_window(records, check, contacts)
    limit_us, stop_us = 3 * records.pass_window_us, records.stop_us
    commit_times_us, excuses = records.commit_times_us, list_excused_periods(records)
    eligibility = Eligibility(records, contacts)

    def find_start_us(start_us: int, end_us: int, periods: list[Interval]) -> int | None:
        starts = merge_intervals((first - limit_us, last + 1) for first, last in periods)
        return eligibility.find_first_start_us(start_us, end_us, starts)

    def is_late(start_us: int | None, end_us: int) -> bool:
        return start_us is not None and end_us - start_us > limit_us

    gaps = list(itertools.pairwise([0, *commit_times_us, stop_us]))
    eligible_gaps_us, excused_count, ineligible_count = [], 0, 0
    for previous_us, end_us in gaps:
        start_us = find_start_us(previous_us, end_us, excuses)
        if is_late(start_us, end_us):
            partitions = list(sample_partitions(records, contacts, previous_us, end_us))
            start_us = find_start_us(previous_us, end_us, excuses + partitions)
        if start_us is not None and is_late(start_us, end_us):
            message = (
                f"no relay received a new version from {format_time(previous_us)} to "
                f"{format_time(end_us)}, although the interval of 3W = {format_time(limit_us)} "
                f"from {format_time(start_us)} was eligible"
            )
            # Only the part of the gap outside the unsynced periods is known to hold no reception.
            periods = excuses + partitions + records.interruptions.periods
            start_us = find_start_us(previous_us, end_us, periods)
            check.add_finding(message, not is_late(start_us, end_us))
        elif is_late(find_start_us(previous_us, end_us, []), end_us):
            excused_count += 1
        elif is_late(previous_us, end_us):
            ineligible_count += 1
        if start_us is not None:
            eligible_gaps_us.append(end_us - start_us)

    median_s = worst_s = None
    if eligible_gaps_us:
        median_s = to_seconds(statistics.median(eligible_gaps_us))
        worst_s = to_seconds(max(eligible_gaps_us))
        check.notes.append(
            f"{len(eligible_gaps_us)} eligible gaps: median {median_s:.0f} s, "
            f"worst {worst_s:.0f} s, limit {to_seconds(limit_us):.0f} s"
        )
    else:
        check.notes.append("no interval was eligible")
    if excused_count:
        check.notes.append(
            f"{excused_count} longer gaps are excused by a partition, a third loss or a resume"
        )
    if ineligible_count:
        check.notes.append(f"{ineligible_count} longer gaps held no eligible interval")
    check.measures.update(
        limit_s=to_seconds(limit_us),
        median_eligible_gap_s=median_s,
        max_eligible_gap_s=worst_s,
        max_gap_s=to_seconds(max(end_us - start_us for start_us, end_us in gaps)),
        excused_gap_count=excused_count,
        ineligible_gap_count=ineligible_count,
    )


def report_missing_contacts(records: RunRecords, check: Check, subject: str) -> None:
    if records.is_finished:
        check.add_violation(f"contacts.csv is missing, so nothing supports the {subject}")
    else:
        check.omissions.append(f"{subject}, because the job has not written contacts.csv")


def _check_pass_window(records: RunRecords, check: Check, contacts: Contacts) -> None:
    """Require that W, a median over the plan's first hours, is not above every recorded pass.

    A job can end within those hours, so the median itself cannot be recomputed.
    """
    scenario, satellite_count = records.scenario, records.names.satellite_count
    uplinks = contacts.select_rows((contacts.source >= satellite_count) & (contacts.start_us > 0))
    durations_us = uplinks.end_us - uplinks.start_us
    if len(durations_us) == 0:
        return
    check.measures["median_pass_s"] = to_seconds(float(np.median(durations_us)))
    # The relays of a region see the same pass, so they are not independent samples.
    regions = np.array(records.facts.relay_regions)[uplinks.source - satellite_count]
    pass_count = len(np.unique(regions * satellite_count + uplinks.destination))
    if (
        pass_count >= _MIN_PASS_COUNT
        and scenario.constellation.kind != "contact_plan"  # Its W is that of the whole file.
        and not (scenario.links.always_connected or scenario.links.contact_early_end_fraction)
        and records.pass_window_us > durations_us.max() + records.slot_us
    ):
        check.add_violation(
            f"run.json has pass_window_s = {records.facts.pass_window_s:g}, but the longest of "
            f"{len(durations_us):,} passes in contacts.csv is {format_time(durations_us.max())}"
        )


def _check_uploads(records: RunRecords, check: Check) -> None:
    """Require that the relay sent every byte of each merged payload before the round closed."""
    expected_count = records.facts.update_byte_count
    for key, version in records.merged_versions.items():
        manifest = records.manifests[version]
        close_us = to_microseconds(manifest.time_s)
        ranges = merge_intervals(
            (row.offset, row.offset + row.byte_count)
            for row in records.uploads.get(key, ())
            if row.time_us <= close_us
        )
        if ranges != [(0, expected_count)]:
            entry = next(entry for entry in manifest.contributions if entry.id == key[0])
            check.add_finding(
                f"{key[0]} is merged in version {version}, but its relay had uploaded the byte "
                f"ranges {ranges} of {expected_count} bytes",
                records.has_entry_gap(manifest, entry),
            )
