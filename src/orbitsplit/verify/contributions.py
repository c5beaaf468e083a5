"""P2: each entry of a manifest was trained, sent and uploaded, and each acknowledged payload is one."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from orbitsplit.learning.merge.checksums import CHECKSUM_COUNT, combine_checksums
from orbitsplit.records import events
from orbitsplit.units import NEVER_US, to_microseconds
from orbitsplit.verify.intervals import merge_intervals
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.verdict import Check
from orbitsplit.verify.window import Window, get_payload_key

# Of a weighted sum of payloads: None if one was never sent, and empty if its row is malformed.
Checksums = tuple[int, ...] | None


class MergeTotals:
    def __init__(self, window: Window, check: Check, upload_check: Check) -> None:
        versions_by_id = _check_entries(window, check)
        acknowledged_count, open_count = _check_acknowledgements(window, check, versions_by_id)
        _check_duplicate_work(window, check)
        _check_computed_payloads(window, check)
        _check_uploads(window, upload_check)
        self.counts = Counter(
            acknowledged=acknowledged_count, open=open_count, merged=len(versions_by_id)
        )
        terms = defaultdict(list)
        for version, entry in window.entries:
            sent = window.find_sent_row(entry)
            terms[version].append((entry.weight, sent.checksums if sent else None))
        self.checksums = {version: sum_checksums(items) for version, items in terms.items()}
        sizes = sorted(map(window.count_payload_bytes, window.merged_versions))
        self.max_payload_byte_counts = sizes[-1:]  # one for each window that has any
        self.first_acknowledgements_us: dict[int, int] = {}  # by version
        self._add_acknowledgements(
            (row.version, row.time_us) for row in window.get_rows(events.ContributionAcknowledged)
        )

    def add_totals(self, other: "MergeTotals") -> None:
        self.counts.update(other.counts)
        for version, checksums in other.checksums.items():
            parts = [checksums, *([self.checksums[version]] if version in self.checksums else [])]
            self.checksums[version] = sum_checksums([(1, part) for part in parts])
        self.max_payload_byte_counts += other.max_payload_byte_counts
        self._add_acknowledgements(other.first_acknowledgements_us.items())

    def _add_acknowledgements(self, acknowledgements: Iterable[tuple[int, int]]) -> None:
        times_us = self.first_acknowledgements_us
        for version, time_us in acknowledgements:
            times_us[version] = min(time_us, times_us.get(version, NEVER_US))


def sum_checksums(terms: list[tuple[int, Checksums]]) -> Checksums:
    """Return those of the weighted sum, given each term's weight and checksums."""
    known = [(weight, checksums) for weight, checksums in terms if checksums is not None]
    if len(known) < len(terms):
        return None
    is_well_formed = all(len(checksums) == CHECKSUM_COUNT for _, checksums in known)
    return combine_checksums(known) if is_well_formed else ()


def _check_entries(window: Window, check: Check) -> dict[str, int]:
    """Return the last version that lists each id."""
    records, versions_by_id = window.records, dict[str, int]()
    max_staleness = records.scenario.round.get_max_staleness()
    for version, entry in window.entries:
        subject = f"{entry.id} in version {version}"
        if entry.id in versions_by_id:
            check.add_violation(
                f"{entry.id} is merged twice: in versions {versions_by_id[entry.id]} and {version}"
            )
        versions_by_id[entry.id] = version
        if entry.weight <= 0:
            check.add_violation(f"{subject} has weight {entry.weight}")
        if not 0 <= version - 1 - entry.base_version <= max_staleness:
            check.add_violation(
                f"{subject} has staleness {version - 1 - entry.base_version}, "
                f"outside 0 to round.max_staleness_versions = {max_staleness}"
            )
        sent = window.find_sent_row(entry)
        if sent is None:
            check.add_finding(
                f"{subject} was never sent with digest {entry.payload_digest}",
                records.has_entry_gap(version, entry),
            )
        elif entry.relay not in (sent.relay, f"relay-{sent.relay}") or (
            (entry.base_version, entry.clip_count) != (sent.base_version, sent.clip_count)
        ):
            check.add_violation(
                f"{subject} has relay {entry.relay}, base_version {entry.base_version} and "
                f"clip_count {entry.clip_count}, but was sent with clip_count {sent.clip_count}"
            )
        elif sent.time_us > to_microseconds(close_s := records.manifests[version].time_s):
            check.add_finding(
                f"{subject} was first sent at {format_time(sent.time_us)}, "
                f"after the round closed at {close_s} s",
                records.has_entry_gap(version, entry),
            )
    return versions_by_id


def _check_acknowledgements(
    window: Window, check: Check, versions_by_id: dict[str, int]
) -> tuple[int, int]:
    """Return the numbers of acknowledged payloads and of those whose round is still open."""
    records = window.records
    acknowledged_keys, open_keys = set(), set()
    for row in window.get_rows(events.ContributionAcknowledged):
        key = get_payload_key(row)
        acknowledged_keys.add(key)
        merged_version = window.merged_versions.get(key)
        subject = f"{key[0]} was acknowledged for version {row.version}"
        if merged_version is not None:
            if merged_version != row.version:
                check.add_violation(f"{subject}, but merged in version {merged_version}")
        elif key[0] in versions_by_id:
            check.add_violation(f"{subject}, but another payload was merged under its id")
        elif records.is_finished or row.version <= records.latest_version:
            check.add_violation(f"{subject} at {format_time(row.time_us)}, but is in no manifest")
        else:
            open_keys.add(key)
    return len(acknowledged_keys), len(open_keys)


def _check_duplicate_work(window: Window, check: Check) -> None:
    """Require that each merged id has its own training, so that no work is merged under two.

    Equal payloads alone show nothing, because separate trainings can round to the same bytes.
    """
    finish_times_us = {
        (row.relay, row.base_version, row.clip_count): row.time_us
        for row in reversed(window.get_rows(events.TrainingFinished))
    }
    first_ids: dict[tuple[int, bytes], str] = {}
    for _, entry in window.entries:
        if (sent := window.find_sent_row(entry)) is None:
            continue  # `_check_entries` reports this.
        first_id = first_ids.setdefault((sent.relay, sent.payload_digest), entry.id)
        finish_us = finish_times_us.get((sent.relay, sent.base_version, sent.clip_count))
        if finish_us is None or finish_us > sent.time_us:
            copy = "" if first_id == entry.id else f" with the same payload as {first_id}"
            check.add_finding(
                f"{entry.id} is merged{copy}, but its relay finished no training from base_version "
                f"{sent.base_version} with clip_count {sent.clip_count} before it sent it",
                window.records.has_work_gap(sent.relay, sent.base_version, sent.time_us - 1),
            )


def _check_computed_payloads(window: Window, check: Check) -> None:
    """Require that a relay sends the result of its training from that base version, and no other.

    A crash can remove the row of a result that is already on the relay's disk.
    """
    for (contribution_id, digest), sent in window.sent_contributions.items():
        rows = window.computed_trainings.get((sent.relay, sent.base_version), ())
        times_us = [
            row.time_us for row in rows if row.payload_digest and row.time_us <= sent.time_us
        ]
        node = window.records.node_table.get_relay_node(sent.relay)
        if (
            times_us
            and all(row.payload_digest != sent.payload_digest for row in rows)
            and not window.records.faults.has_crashed(node, max(times_us), sent.time_us)
        ):
            check.add_violation(
                f"{contribution_id} was sent with digest {digest}, but the training that ended at "
                f"{format_time(max(times_us))} had computed another payload"
            )


def _check_uploads(window: Window, check: Check) -> None:
    """Require that the relay sent every byte of each merged payload before the round closed."""
    records = window.records
    for key, version in window.merged_versions.items():
        expected_count = window.count_payload_bytes(key)
        close_us = to_microseconds(records.manifests[version].time_s)
        ranges = merge_intervals(
            (row.offset, row.offset + row.byte_count)
            for row in window.uploads.get(key, ())
            if row.time_us <= close_us
        )
        if ranges != [(0, expected_count)]:
            entry = next(
                item for number, item in window.entries if (number, item.id) == (version, key[0])
            )
            check.add_finding(
                f"{key[0]} is merged in version {version}, but its relay had uploaded the byte "
                f"ranges {ranges} of {expected_count} bytes",
                records.has_entry_gap(version, entry),
            )
