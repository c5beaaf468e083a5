"""Measures what a cell's links did during one round, for `verify`. No node reads it."""

from orbitsplit.records.events import Row, StepDelayed


class LinkMeter:
    def __init__(self, relay: int, base_version: int) -> None:
        self._relay = relay
        self._base_version = base_version
        self.busy_us = 0  # during which any link carried a message, or any sensor computed
        self._busy_until_us = 0
        # By sensor, in the open step: the last `end_us` of `add_message`, and the sums of the others.
        self._exchanges: dict[int, tuple[int, int, int]] = {}

    def add_busy_time(self, now_us: int, until_us: int) -> None:
        self.busy_us += max(until_us - max(now_us, self._busy_until_us), 0)
        self._busy_until_us = max(until_us, self._busy_until_us)

    def add_message(self, sensor: int, end_us: int, delay_us: int, mean_loss_us: int) -> None:
        """`end_us` is a reply's arrival, or the end of the computation that a request starts.

        `delay_us` is by how much lost frames and lateness exceeded the link's `mean_loss_us`.
        """
        _, earlier_delay_us, earlier_loss_us = self._exchanges.get(sensor, (0, 0, 0))
        self._exchanges[sensor] = (
            end_us,
            earlier_delay_us + delay_us,
            earlier_loss_us + mean_loss_us,
        )

    def finish_step(self, now_us: int) -> list[Row]:
        """Return a row if the step's first exchange would have ended earlier without the delays.

        If none has ended, the mean loss is a delay too: the availability log ignores it for a timeout.
        """
        if not self._exchanges:
            return []
        exchanges, self._exchanges = self._exchanges.values(), {}
        first_us = min(exchanges)[0]
        has_timed_out, first_us = first_us > now_us, min(first_us, now_us)
        due_us = min([end - delay - has_timed_out * mean for end, delay, mean in exchanges])
        if first_us <= due_us:
            return []
        return [StepDelayed(due_us, self._relay, self._base_version, first_us)]
