"""The periods whose rows a power loss may have removed from the logs.

A log loses only a suffix. So a writer's gap starts at the watermark or at its own last surviving
row, whichever is later, and ends where the job resumed. A gap explains an absent row, never a
wrong one.

A kill loses no written row, and a client writes its row before anything that depends on it. So
only a reboot leaves a gap in the history. The other logs are written after their events.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property

from orbitsplit.records import events
from orbitsplit.records.events import LogsInterrupted, Row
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
        self.periods: list[Interval] = sorted(
            {(row.synced_us, row.time_us) for row in interruptions}
        )
        # The logs of a job that has not resumed may still grow while they are read.
        self.history_periods: list[Interval] = [
            (row.synced_us, row.time_us)
            for row in interruptions
            if row.has_rebooted or row.time_us == NEVER_US
        ]
        self.has_rebooted = any(row.has_rebooted for row in interruptions)
        self._read_history = read_history
        self._event_times_us = self._find_last_times_us(
            row for row_type in _EVENT_TYPES for row in read_rows(row_type)
        )

    def has_gap(self, start_us: int, end_us: int) -> bool:
        """Return whether any log may lack rows in the closed range."""
        return any(self._list_gaps(None, start_us, end_us))

    def has_relay_gap(self, relay: int, start_us: int, end_us: int) -> bool:
        return any(self._list_gaps(("relay", relay), start_us, end_us))

    def has_sensor_gap(self, sensor: int, time_us: int) -> bool:
        return any(self._list_gaps(("sensor", sensor), time_us, time_us))

    def find_event_gap_us(self, start_us: int, end_us: int) -> int | None:
        """Return the start of the first gap of `events.log` that overlaps the closed range."""
        gaps = self._list_gaps(_EVENT_WRITER, start_us, end_us)
        return min((first_us for first_us, _ in gaps), default=None)

    def _list_gaps(self, writer: Writer | None, start_us: int, end_us: int) -> Iterator[Interval]:
        for index, (first_us, resume_us) in enumerate(self.periods):
            is_client = writer not in (None, _EVENT_WRITER)
            if is_client and (first_us, resume_us) not in self.history_periods:
                continue
            if end_us < first_us or resume_us <= start_us:
                continue
            if writer:
                last_times_us = self._client_times_us if is_client else self._event_times_us
                first_us = last_times_us[index].get(writer, first_us)
            if first_us <= end_us:
                yield first_us, resume_us

    @cached_property
    def _client_times_us(self) -> defaultdict[int, dict[Writer, int]]:
        return self._find_last_times_us(self._read_history())

    def _find_last_times_us(self, rows: Iterable[Row]) -> defaultdict[int, dict[Writer, int]]:
        """By period and writer, the time of the last row that survives within that period."""
        last_times_us: defaultdict[int, dict[Writer, int]] = defaultdict(dict)
        for row in rows if self.periods else ():
            for index, (synced_us, resume_us) in enumerate(self.periods):
                if synced_us <= row.time_us < resume_us and (writer := _get_writer(row)):
                    times_us = last_times_us[index]
                    times_us[writer] = max(row.time_us, times_us.get(writer, 0))
        return last_times_us


def _get_writer(row: Row) -> Writer | None:
    if isinstance(row, events.SensorRow):
        return "sensor", row.sensor
    if isinstance(row, events.RelayRow):
        return "relay", row.relay
    return _EVENT_WRITER if isinstance(row, _EVENT_TYPES) else None
