"""F2: each relay's links carried the versions that it adopted, and its merged work."""

from collections import Counter

from orbitsplit.records.events import RelayAdopted
from orbitsplit.records.layout import LINK_LOG_PATTERN
from orbitsplit.units import to_microseconds
from orbitsplit.verify.intervals import Interval, merge_intervals
from orbitsplit.verify.links import FloatArray
from orbitsplit.verify.run_index import RunIndex
from orbitsplit.verify.verdict import Check
from orbitsplit.verify.window import Window


class PaidBytes:
    """By relay, the transfers that the link logs must show."""

    def __init__(self, window: Window) -> None:
        records, sent = window.records, window.sent_contributions
        gaps = list_link_log_gaps(records)

        def get_close_us(version: int) -> int:
            manifest = records.manifests.get(version)
            return to_microseconds(manifest.time_s) if manifest else 0

        def is_logged(version: int, end_us: int) -> bool:
            """Return whether the logs are whole from the close of `version` until `end_us`."""
            return not any(
                first <= end_us and get_close_us(version) <= last for first, last in gaps
            )

        adoptions = {
            (row.relay, row.version)
            for row in window.get_rows(RelayAdopted)
            if not gaps or is_logged(row.version, row.time_us)
        }
        self._download_counts = Counter(relay for relay, _ in adoptions)
        self._upload_counts, self._upload_sizes = Counter[int](), Counter[int]()
        for key, version in window.merged_versions.items():
            if key in sent and (
                not gaps or is_logged(sent[key].base_version, get_close_us(version))
            ):
                self._upload_counts[sent[key].relay] += 1
                self._upload_sizes[sent[key].relay] += window.count_payload_bytes(key)

    def add_totals(self, other: "PaidBytes") -> None:
        self._download_counts.update(other._download_counts)
        self._upload_counts.update(other._upload_counts)
        self._upload_sizes.update(other._upload_sizes)

    def check_totals(
        self, records: RunIndex, check: Check, sent_totals: FloatArray, received_totals: FloatArray
    ) -> None:
        """The totals are the bytes in the link logs, by node."""
        size = records.facts.version_byte_count
        download_sizes = {relay: size * count for relay, count in self._download_counts.items()}
        for subject, counts, totals, sizes in (
            ("adopted versions", self._download_counts, received_totals, download_sizes),
            ("merged contributions", self._upload_counts, sent_totals, self._upload_sizes),
        ):
            for relay, count in sorted(counts.items()):
                total = round(totals[records.node_table.get_relay_node(relay)])
                if total < sizes[relay]:
                    check.add_violation(
                        f"relay-{relay} has {count} {subject} of {sizes[relay] // count} bytes, "
                        f"but its links carried only {total} bytes in that direction"
                    )


def list_link_log_gaps(records: RunIndex) -> list[Interval]:
    """A process or machine that dies unplanned can take up to W of its link log with it."""
    window_us, faults = records.pass_window_us, records.faults
    periods = [(fault.time_us, fault.time_us) for fault in faults.faults if fault.fault_index < 0]
    periods += [(records.find_halt_us(time_us), time_us) for time_us in faults.cold_starts_us]
    periods += records.interruptions.periods + records.interruptions.list_log_gaps(LINK_LOG_PATTERN)
    return merge_intervals((first - window_us, last + window_us) for first, last in periods)
