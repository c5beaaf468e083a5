"""When a round is overdue, and when P4 requires its commit."""

import msgspec

COMMIT_WINDOW_COUNT = 3


class RoundDeadline(msgspec.Struct, frozen=True, gc=False):
    """The deadline of the round that opened at `opened_us`, the close of its parent version."""

    opened_us: int
    pass_window_us: int

    @property
    def commit_us(self) -> int:
        return self.opened_us + COMMIT_WINDOW_COUNT * self.pass_window_us

    @property
    def overdue_us(self) -> int:
        """After this time, the commit may be due as soon as a first contribution can arrive."""
        return self.opened_us + (COMMIT_WINDOW_COUNT - 1) * self.pass_window_us

    def is_overdue(self, time_us: int) -> bool:
        return time_us > self.overdue_us
