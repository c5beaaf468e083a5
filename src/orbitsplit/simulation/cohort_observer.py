"""The observer of a cohort's simulation. It gives each member's observer that member's own values."""

import contextlib

from orbitsplit.errors import CohortSplitError
from orbitsplit.protocol.observations import PayloadCreated, VersionPublished
from orbitsplit.records.events import Row, SensorAvailability
from orbitsplit.records.member_values import MemberGroup, require_agreement, select_member
from orbitsplit.simulation.main_loop import JobObserver


class CohortObserver(MemberGroup):
    """The part of `JobObserver` that takes records. Whatever reads them must select a member."""

    members: tuple[JobObserver, ...]
    # Set when only some members would stop. The slot still ends, so that all can be saved after it.
    pending_split: CohortSplitError | None = None

    def record_event(self, row: Row) -> None:
        """Every member logs an unplanned fault, although the first then ends the attempt."""
        with contextlib.ExitStack() as stack:
            for member in reversed(self.members):
                stack.callback(member.record_event, row)

    def record_availability(self, row: SensorAvailability) -> None:
        for member in self.members:
            member.record_availability(row)

    def save_payload(self, created: PayloadCreated) -> None:
        for index, member in enumerate(self.members):
            member.save_payload(select_member(created, index))

    def publish_version(self, published: VersionPublished) -> str | None:
        """Return the members' common reason to stop training. Without one, set `pending_split`."""
        members = enumerate(self.members)
        reasons = [own.publish_version(select_member(published, index)) for index, own in members]
        try:
            reason = require_agreement(reasons, "their reasons to stop")
        except CohortSplitError as error:
            self.pending_split = error
        return None if self.pending_split else reason

    def reserve_time(self, until_us: int) -> None:
        for member in self.members:
            member.reserve_time(until_us)

    def show_progress(self) -> None:
        for member in self.members:
            member.show_progress()

    def prepare_disks(self, satellites: list[int], latest_version: int | None) -> None:
        for member in self.members:
            member.prepare_disks(satellites, latest_version)
