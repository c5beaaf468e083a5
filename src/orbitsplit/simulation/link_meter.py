"""Measures what a cell's links did during one round, for `verify`. No node reads it."""

from typing import NamedTuple

from orbitsplit.records.events import Row, StepDelayed


class _Exchange(NamedTuple):
    end_us: int
    delay_us: int
    mean_loss_us: int


class LinkMeter:
    def __init__(self, relay: int, base_version: int) -> None:
        self._relay = relay
        self._base_version = base_version
        self.busy_us = 0  # during which any link carried a message, or any sensor computed
        self._busy_until_us = 0
        self._exchanges: dict[int, _Exchange] = {}  # by sensor, in the open step

    def add_busy_time(self, now_us: int, until_us: int) -> None:
        self.busy_us += max(until_us - max(now_us, self._busy_until_us), 0)
        self._busy_until_us = max(until_us, self._busy_until_us)

    def add_message(self, sensor: int, end_us: int, delay_us: int, mean_loss_us: int) -> None:
        """`end_us` is a reply's arrival, or the end of the computation that a request starts.

        `delay_us` is by how much lost frames and lateness exceeded the link's `mean_loss_us`.
        """
        _, earlier_delay_us, earlier_loss_us = self._exchanges.get(sensor, (0, 0, 0))
        self._exchanges[sensor] = _Exchange(
            end_us, earlier_delay_us + delay_us, earlier_loss_us + mean_loss_us
        )

    def finish_step(self, now_us: int) -> list[Row]:
        """Return a row if the step's first exchange would have ended earlier without the delays.

        If none has ended, the mean loss is a delay too: the availability log ignores it for a timeout.
        """
        exchanges, self._exchanges = self._exchanges.values(), {}
        has_timed_out = all(item.end_us > now_us for item in exchanges)
        due_times_us = [
            item.end_us - item.delay_us - has_timed_out * item.mean_loss_us for item in exchanges
        ]
        due_us = min(due_times_us, default=now_us)
        first_us = min([now_us, *(item.end_us for item in exchanges)])
        if first_us <= due_us:
            return []
        return [StepDelayed(due_us, self._relay, self._base_version, first_us)]
