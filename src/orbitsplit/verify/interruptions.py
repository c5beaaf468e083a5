"""The periods whose rows a power loss may have removed from the logs.

A log loses only a suffix. So a writer's gap starts at the watermark or at its own last surviving
row, whichever is later, and ends where the job resumed. A gap explains an absent row, never a
wrong one.

A kill loses no written row, and a client writes its row before anything that depends on it. So
only a reboot leaves a gap in the history. The other logs are written after their events.

A log that has lost synced rows has its own gap, which explains only the absence of that log's rows.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from fnmatch import fnmatchcase
from functools import cached_property

from orbitsplit.records import events
from orbitsplit.records.events import LogsInterrupted, Row
from orbitsplit.records.layout import AVAILABILITY_LOG, HISTORY_DIRECTORY
from orbitsplit.units import NEVER_US
from orbitsplit.verify.intervals import Interval

Writer = tuple[str, int]
_EVENT_WRITER = ("events", 0)
_EVENT_TYPES = (events.TermStarted, events.HandoffStarted, events.HandoffArrived)


class Interruptions:
    def __init__(
        self,
        interruptions: Sequence[LogsInterrupted],
        read_history: Callable[[], Iterable[Row]],
        read_rows: Callable[[type[Row]], Iterable[Row]],
    ) -> None:
        """The history is read only if a finding could lie in a client's gap."""
        self.log_gaps = [row for row in interruptions if row.log_name]
        self._all_periods = sorted({(row.synced_us, row.time_us) for row in interruptions})
        interruptions = [row for row in interruptions if not row.log_name]
        self.periods: list[Interval] = sorted(  # of all logs
            {(row.synced_us, row.time_us) for row in interruptions}
        )
        # The logs of a job that has not resumed may still grow while they are read.
        self._history_periods: list[Interval] = [
            (row.synced_us, row.time_us)
            for row in interruptions
            if row.has_rebooted or row.time_us == NEVER_US
        ]
        self.has_rebooted = any(row.has_rebooted for row in interruptions)
        self._read_history = read_history
        self._event_times_us = self._find_last_times_us(
            row for row_type in _EVENT_TYPES for row in read_rows(row_type)
        )

    def list_log_gaps(self, *patterns: str) -> list[Interval]:
        """Return the own gaps of the matching logs. That of the availability shows in its rows."""
        return [
            (row.synced_us, row.time_us)
            for row in self.log_gaps
            if row.log_name != AVAILABILITY_LOG
            and any(fnmatchcase(row.log_name, pattern) for pattern in patterns)
        ]

    def list_history_gaps(self, *patterns: str) -> list[Interval]:
        return self._history_periods + self.list_log_gaps(*patterns)

    def has_log_gap(self, start_us: int, end_us: int, *patterns: str) -> bool:
        gaps = self.list_log_gaps(*patterns)
        return any(first_us <= end_us and start_us < resume_us for first_us, resume_us in gaps)

    def has_gap(self, start_us: int, end_us: int, *patterns: str) -> bool:
        """Return whether all logs, or one of `patterns`, may lack rows in the closed range."""
        gaps = self._list_gaps(None, start_us, end_us)
        return any(gaps) or self.has_log_gap(start_us, end_us, *patterns)

    def has_relay_gap(self, relay: int, start_us: int, end_us: int) -> bool:
        return any(self._list_gaps(("relay", relay), start_us, end_us))

    def has_sensor_gap(self, sensor: int, time_us: int) -> bool:
        return any(self._list_gaps(("sensor", sensor), time_us, time_us))

    def find_event_gap_us(self, start_us: int, end_us: int) -> int | None:
        """Return the start of the first gap of `events.log` that overlaps the closed range."""
        gaps = self._list_gaps(_EVENT_WRITER, start_us, end_us)
        return min((first_us for first_us, _ in gaps), default=None)

    def _list_gaps(self, writer: Writer | None, start_us: int, end_us: int) -> Iterator[Interval]:
        periods, is_client = self.periods, writer not in (None, _EVENT_WRITER)
        if writer and is_client:
            stem = "sensors-*" if writer[0] == "sensor" else f"relay-{writer[1]}"
            periods = self.list_history_gaps(f"{HISTORY_DIRECTORY}/{stem}.log")
        for first_us, resume_us in periods:
            if end_us < first_us or resume_us <= start_us:
                continue
            if writer:
                last_times_us = self._client_times_us if is_client else self._event_times_us
                first_us = last_times_us[first_us, resume_us].get(writer, first_us)
            if first_us <= end_us:
                yield first_us, resume_us

    @cached_property
    def _client_times_us(self) -> defaultdict[Interval, dict[Writer, int]]:
        return self._find_last_times_us(self._read_history())

    def _find_last_times_us(self, rows: Iterable[Row]) -> defaultdict[Interval, dict[Writer, int]]:
        """By period and writer, the time of the last row that survives within that period."""
        last_times_us: defaultdict[Interval, dict[Writer, int]] = defaultdict(dict)
        for row in rows if self.periods else ():
            for synced_us, resume_us in self._all_periods:
                if synced_us <= row.time_us < resume_us and (writer := _get_writer(row)):
                    times_us = last_times_us[synced_us, resume_us]
                    times_us[writer] = max(row.time_us, times_us.get(writer, 0))
        return last_times_us


def _get_writer(row: Row) -> Writer | None:
    if isinstance(row, events.SensorRow):
        return "sensor", row.sensor
    if isinstance(row, events.RelayRow):
        return "relay", row.relay
    return _EVENT_WRITER if isinstance(row, _EVENT_TYPES) else None
