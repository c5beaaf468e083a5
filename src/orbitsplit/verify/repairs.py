"""P3 throughout the run, from the log of what each satellite's disk gained and lost.

From its commit on, a version's copies and the satellites that lost it must number at least three.
A lost copy counts until its repair is due.
"""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Collection, Iterator
from operator import attrgetter, itemgetter
from typing import NamedTuple

from orbitsplit.records.events import DiskChanged, DiskListed, FaultFired
from orbitsplit.units import compute_transmission_us, to_seconds
from orbitsplit.verify.exemptions import find_exemptions, list_repair_periods
from orbitsplit.verify.faults import is_disconnecting
from orbitsplit.verify.intervals import (
    Interval,
    add_running_time,
    measure_overlap_us,
    merge_intervals,
)
from orbitsplit.verify.manifests import VersionEntry
from orbitsplit.verify.messages import describe_earlier_contacts, format_time
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

REQUIRED_COPY_COUNT = 3

_Rate = tuple[int, int, float]  # start_us, end_us and the fraction of the planned rate
_Delays = tuple[list[Interval], list[_Rate]]


class CopyState(NamedTuple):
    """A version's copies in the half-open period."""

    start_us: int
    end_us: int
    holders: frozenset[int]
    loss_times_us: list[int]  # the latest of each satellite that has lost it, sorted


def check_repairs(records: RunRecords, check: Check, reported_versions: Collection[int]) -> None:
    """Judge each version except `reported_versions`, which already have a violation."""
    # A job of format 1 logs nothing, even of the time before a newer release resumed it.
    disk_rows = records.list_disk_rows()
    if not any(isinstance(row, DiskChanged) for row in disk_rows[:1]):
        check.omissions.append(
            "the copies during the run, because its disks' changes are not logged"
        )
        return
    if start_us := records.facts.contacts_start_us:
        check.omissions.append(f"the deadlines of repairs {describe_earlier_contacts(start_us)}")
    history = _CopyHistory(records, disk_rows)
    # The logs of a live job were read at different moments.
    end_us = records.end_us - (records.pass_window_us if records.state == "unfinished" else 0)
    adoptions = records.list_first_adoptions()
    first_adoption_us = min((row.time_us for row in adoptions), default=end_us)
    last_adopted = max((row.version for row in adoptions), default=0)
    longest_us = 0
    for version in records.manifests:
        # The job failed between saving it and logging that, so only its round's close is known,
        # which precedes the commit. Its copies are still counted on the final disks.
        if records.state == "failed" and version > last_adopted:
            continue
        # Version 0 is committed once a client has it, which is after the job's start.
        commit_us = records.commit_times_us[version] if version else first_adoption_us
        for state in history.list_shortages(version, commit_us, end_us):
            missing_count = REQUIRED_COPY_COUNT - len(state.holders)
            message = (
                f"version {version} was on {len(state.holders)} live satellites' disks from "
                f"{format_time(state.start_us)} to {format_time(state.end_us)}"
            )
            if len(state.loss_times_us) < missing_count:
                due_us = state.start_us
                message += f", and only {len(state.loss_times_us)} satellites had lost it"
            else:
                loss_us = state.loss_times_us[-missing_count]
                longest_us = max(longest_us, state.end_us - loss_us)
                due_us = history.find_repair_deadline_us(loss_us, state)
                message += f", but the copy lost at {format_time(loss_us)} was due by {format_time(due_us)}"
            if due_us < state.end_us:
                first_us = max(due_us, state.start_us)
                names = records.list_link_logs({*records.node_table.core_nodes} - state.holders)
                has_log_gap = records.interruptions.has_gap(first_us, first_us, *names)
                if version not in reported_versions:
                    check.add_finding(message, has_log_gap)
                break
    if longest_us:
        check.notes.append(f"the longest repair took {to_seconds(longest_us):.0f} s")
    check.measures["max_repair_s"] = to_seconds(longest_us)


class _CopyHistory:
    def __init__(self, records: RunRecords, disk_rows: list[DiskChanged | DiskListed]) -> None:
        self._records = records
        # By version: the time, the satellite, and "stored", "deleted" or "lost".
        self._changes: defaultdict[int, list[tuple[int, int, str]]] = defaultdict(list)
        self._loss_times_us: list[int] = []  # one for each lost copy
        self._disks: defaultdict[int, set[bytes]] = defaultdict(set)
        self._entries: defaultdict[bytes, list[VersionEntry]] = defaultdict(list)  # by blob
        for entry in records.disk_entries.values():
            for digest in (entry.digest, entry.manifest_digest):
                self._entries[digest].append(entry)
        self._delays: dict[tuple[int, int, frozenset[int]], _Delays] = {}
        digests = set(self._entries)
        crashes = [fault for fault in records.faults.faults if fault.kind == "crash"]
        rows: list[FaultFired | DiskChanged | DiskListed] = [*crashes, *disk_rows]
        for row in sorted(rows, key=attrgetter("time_us")):  # A crash precedes its slot's rows.
            if isinstance(row, FaultFired):
                for satellite in records.faults.list_satellite_victims(row):
                    self._change_disk(row.time_us, satellite, set(), self._disks[satellite], "lost")
            elif isinstance(row, DiskListed):
                listed = digests.intersection(row.digests)
                lost = self._disks[row.satellite] - listed
                self._change_disk(row.time_us, row.satellite, listed, lost, "lost")
            else:
                stored, deleted = (
                    digests.intersection(items)
                    for items in (row.stored_digests, row.deleted_digests)
                )
                self._change_disk(row.time_us, row.satellite, stored, deleted, "deleted")

    def list_shortages(self, version: int, start_us: int, end_us: int) -> Iterator[CopyState]:
        """Yield the parts of the range in which fewer than three live satellites held `version`."""
        holders: set[int] = set()
        loss_times_us = dict.fromkeys(self._list_unlogged_holders(start_us), start_us)
        groups = itertools.groupby([*self._changes[version], (end_us, -1, "")], key=itemgetter(0))
        for time_us, changes in groups:
            if start_us < min(time_us, end_us) and len(holders) < REQUIRED_COPY_COUNT:
                yield CopyState(
                    start_us,
                    min(time_us, end_us),
                    frozenset(holders),
                    sorted(loss_times_us.values()),
                )
            start_us = max(start_us, time_us)
            for _, satellite, change in changes:
                if change == "stored":
                    holders.add(satellite)
                else:
                    holders.discard(satellite)
                if change == "lost":
                    loss_times_us[satellite] = time_us

    def find_repair_deadline_us(self, loss_us: int, state: CopyState) -> int:
        """Allow 3W, or twice the time that one crosslink needs for the copies lost around then."""
        records = self._records
        limit_us = 3 * records.pass_window_us
        lost_count = bisect.bisect_left(self._loss_times_us, loss_us + limit_us)
        lost_count -= bisect.bisect_right(self._loss_times_us, loss_us - limit_us)
        transmission_us = compute_transmission_us(
            lost_count * records.facts.version_byte_count, records.crosslink_kbit_s
        )
        due_us = loss_us + max(limit_us, 2 * transmission_us)
        if due_us >= state.end_us:
            return due_us
        key = (loss_us, state.end_us, state.holders)
        if key not in self._delays:
            self._delays[key] = self._list_delays(*key)
        exempt, rates = self._delays[key]
        carried_us = _find_transfer_end_us(rates, loss_us, transmission_us)
        needed_us = carried_us - loss_us - measure_overlap_us(exempt, loss_us, carried_us)
        return add_running_time(exempt, loss_us, max(limit_us, 2 * needed_us))

    def _list_unlogged_holders(self, commit_us: int) -> list[int]:
        """Return the satellites that may have died unplanned before they logged a commit's copy.

        Before format 4, one process took the rows of its last slot with it, and a whole machine
        those of longer. Since then, a copy is logged before anything depends on it.
        """
        records, satellites = self._records, []
        is_former = records.format_history.initial_format < 4
        for fault in records.faults.faults if is_former else ():
            victims = records.faults.list_satellite_victims(fault) if fault.fault_index < 0 else []
            lag_us = records.pass_window_us if len(victims) > 1 else records.slot_us
            if abs(fault.time_us - commit_us) <= lag_us:
                satellites += victims
        return satellites

    def _list_delays(self, start_us: int, end_us: int, holders: frozenset[int]) -> _Delays:
        """Return the exemptions, and the rates that faults have left the fastest of `holders`."""
        records = self._records
        periods = list_repair_periods(records, records.faults.list_losses())
        limits = [
            (
                fault.time_us,
                fault.end_us,
                fault.nodes,
                0.0 if is_disconnecting(fault) else fault.rate_factor,
            )
            for fault in records.faults.faults
            if fault.kind in ("pause", "link_outage")
        ]
        if records.contacts:
            exemptions = find_exemptions(records, records.contacts, start_us, end_us)
            periods += exemptions.periods
            limits += [
                (item.start_us, item.end_us, [*item.nodes], 0.0) for item in exemptions.partitions
            ]
        edges_us = {
            min(max(edge_us, start_us), end_us) for limit in limits for edge_us in limit[:2]
        }
        rates: list[_Rate] = []
        for left_us, right_us in itertools.pairwise(sorted(edges_us)):
            factors = dict.fromkeys(holders, 1.0)
            for first_us, last_us, nodes, factor in limits:
                for holder in holders.intersection(nodes) if first_us <= left_us < last_us else ():
                    factors[holder] *= factor
            rates.append((left_us, right_us, max(factors.values(), default=1.0)))
        return merge_intervals(periods), rates

    def _change_disk(
        self, time_us: int, satellite: int, stored: set[bytes], removed: set[bytes], removal: str
    ) -> None:
        """A copy is a version's weights and its manifest. Equal versions share only the former."""
        content = self._disks[satellite]
        changed = (stored - removed - content) | (removed & content)
        content ^= changed
        for entry in {entry for digest in changed for entry in self._entries[digest]}:
            blobs = {entry.digest, entry.manifest_digest}
            if blobs <= content:
                self._changes[entry.number].append((time_us, satellite, "stored"))
            elif all((digest in content) != (digest in changed) for digest in blobs):
                self._changes[entry.number].append((time_us, satellite, removal))
                if removal == "lost":
                    self._loss_times_us.append(time_us)


def _find_transfer_end_us(rates: list[_Rate], time_us: int, duration_us: float) -> int:
    """Return the end of a transfer that takes `duration_us` outside the consecutive `rates`."""
    for start_us, end_us, factor in rates:
        if time_us + duration_us <= start_us:
            break
        duration_us -= start_us - time_us
        if duration_us <= (end_us - start_us) * factor:
            return start_us + int(duration_us / factor)
        time_us, duration_us = end_us, duration_us - (end_us - start_us) * factor
    return time_us + int(duration_us)
