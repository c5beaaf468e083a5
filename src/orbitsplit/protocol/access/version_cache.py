"""A gateway's latest versions, and until when no later one exists.

A version can be served from its first part on, so its crosslinks and its downlink overlap.
"""

from typing import NamedTuple

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.parts import Parts
from orbitsplit.protocol.access.submitter import Submitter
from orbitsplit.protocol.aggregation.version_sender import send_version
from orbitsplit.protocol.consensus.record import VersionInfo
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.round_deadline import RoundDeadline
from orbitsplit.units import round_up

CACHED_VERSION_COUNT = 2


class CachedVersion(NamedTuple):
    info: VersionInfo
    byte_count: int
    parts: Parts


class VersionCache:
    def __init__(self, context: NodeContext, submitter: Submitter) -> None:
        self._context = context
        self._submitter = submitter
        self.max_staleness = context.environment.scenario.round.get_max_staleness()
        self.delivered = -1  # the latest version whose last byte was booked for a relay
        self.evict_versions()

    def evict_versions(self) -> None:
        self.versions: dict[int, CachedVersion] = {}
        self.latest = -1
        self._context.is_round_overdue = False
        self.current_until_us = 0
        self.is_subscribed = False  # otherwise `current_until_us` is the scheduled close
        self.next_query_us = 0
        self._skipped_version = -1  # The last query asked for no file up to it.

    def add_reply(self, reply: m.VersionReply) -> None:
        context, number, file = self._context, reply.info.number, reply.file
        self._submitter.cancel_search()
        if number >= self.latest and context.environment.scenario.round.commit_deadline:
            deadline = RoundDeadline(reply.info.closed_us, context.timing.pass_window_us)
            context.is_round_overdue = reply.is_subscribed and deadline.is_overdue(context.now_us)
        # An earlier version comes only from `send_version`, for a download that resumes here.
        is_new = number > self.latest or not (reply.current_until_us or number in self.versions)
        if file is not None and is_new:
            if number > self.latest:
                self.latest, self.current_until_us, self.next_query_us = number, 0, 0
            byte_count = reply.offset + len(file) + reply.rest_byte_count
            self.versions[number] = CachedVersion(reply.info, byte_count, Parts())
            for old_number in sorted(self.versions)[:-CACHED_VERSION_COUNT]:
                del self.versions[old_number]
        if version := self.versions.get(number):
            check_invariant(version.info == reply.info, "two different versions have one number")
            if file is not None:
                version.parts.add_part(reply.offset, file)
        if number == self.latest:
            if reply.current_until_us >= self.current_until_us:
                self.current_until_us = reply.current_until_us
                self.is_subscribed = reply.is_subscribed
            self.next_query_us = min(self.next_query_us, self.current_until_us)

    def send_version(self, version: CachedVersion, gateway: int) -> None:
        reply, file = m.VersionReply(version.info, None, 0), version.parts.get_prefix()
        if len(file) == version.byte_count:
            send_version(self._context, self._submitter.network, reply, file, [gateway])

    def get_closed_us(self) -> int:
        """Return when the latest version's round closed, or 0 without a version."""
        return self.versions[self.latest].info.closed_us if self.versions else 0

    def is_complete(self, number: int) -> bool:
        version = self.versions.get(number)
        return version is None or len(version.parts.get_prefix()) == version.byte_count

    def can_complete(self, number: int) -> bool:
        """Only the latest version's missing parts are asked for again."""
        return number == self.latest or (number in self.versions and self.is_complete(number))

    def is_stale(self, base_version: int) -> bool:
        return self.latest - base_version > self.max_staleness

    def can_serve(self, request: m.DownloadRequest) -> bool:
        is_current = self._context.now_us < self.current_until_us
        return is_current and self.latest >= request.minimum_version

    def query_version(self, minimum_version: int = 0) -> None:
        """Ask for the latest version, with its file if that is at least `minimum_version`."""
        context, timing = self._context, self._context.timing
        known_version = max(self.latest - (not self.is_complete(self.latest)), minimum_version - 1)
        if context.now_us >= self.next_query_us or known_version < self._skipped_version:
            self._skipped_version = minimum_version - 1
            self.next_query_us = context.now_us + timing.round_trip_us + timing.tick_us
            if minimum_version:  # The subscribers' gateways share their slots.
                self.next_query_us = round_up(self.next_query_us, timing.tick_us)
            # A gateway that missed the announcement of a term gets no reply.
            reply_us = context.now_us + timing.control_round_trip_us + timing.link_timeout_us
            query = m.VersionQuery(known_version, is_for_subscribers=minimum_version > 0)
            self._submitter.record_query()
            self._submitter.send_message(query, "control", reply_us)

    def restart_query(self) -> None:
        """Ask a new aggregator again, because it has not inherited this gateway's query."""
        context = self._context
        self.next_query_us = 0
        if not context.environment.is_close_scheduled(self.latest):
            self.current_until_us = 0
        elif self.is_subscribed and context.now_us < self.current_until_us:
            self.query_version(self._skipped_version + 1)
