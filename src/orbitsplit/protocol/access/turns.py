"""A relay's admission priority, and when it asks for a reservation.

Gateways serve the relay whose last turn ended first. A turn ends with an outcome, with a training
that completes no step, or in a crash. Work that goes stale is repeated within the turn, up to
`ATTEMPTS_PER_TURN` times, and the later attempts have a reservation (`aggregation/reservations.py`).

A reservation's length is estimated from the plan. If its attempt goes stale anyway, as on a slowed
or lossy link, the next ones are for the longest rounds.
"""

import numpy as np

from orbitsplit.contacts.capacity import GroundLinks
from orbitsplit.protocol.consensus.record import (
    Value,
    create_decoder,
    encode,
    prefix_digest,
    strip_digest,
)
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import ReservationRequest
from orbitsplit.units import SECOND_US, to_microseconds, to_seconds

TURN_KEY = "turn"
TURN_FORMAT_VERSION = 1
ATTEMPTS_PER_TURN = 3
# One stale attempt is usual after a gap in coverage, and is no reason to delay a round.
MIN_STALE_COUNT = 2
MAX_RESERVATION_WINDOW_COUNT = 12
STORES_PER_PASS_WINDOW = 8


class StoredTurn(Value, frozen=True):
    format_version: int
    last_served_us: int
    waiting_since_us: int
    stale_count: int
    download_us: int
    base_version: int
    stored_us: int | None = None


class Turns:
    """Only a relay that has restarted stores this state, so a job without faults syncs no more.

    The first restart, and one with an empty or old disk, ends the relay's turn.
    """

    def __init__(self, context: NodeContext, is_provisioned: bool, has_contribution: bool) -> None:
        self._context = context
        self._is_stored = not is_provisioned
        start_us = -SECOND_US if is_provisioned else context.now_us
        self.last_served_us = start_us
        self._waiting_since_us = start_us  # its last result that was not stale
        self._stale_count = 0  # of the attempts since then
        self._download_us = start_us  # when the first bytes of its last download arrived
        self._base_version = -1  # of its last outcome
        self._first_version: int | None = None  # that it has received in part in this attempt
        self._latest_version = 0  # that it has received in part
        self._reserved_us: int | None = None  # when it requested this attempt's reservation
        self._is_estimate_short = False  # until an attempt needs no reservation
        self._min_stale_count = MIN_STALE_COUNT  # for a reservation
        self._restored_us: int | None = None  # `last_served_us`, until the disk proves current
        if data := strip_digest(context.read(TURN_KEY)):
            stored = create_decoder(StoredTurn)(data)
            self._waiting_since_us, self._stale_count = stored.waiting_since_us, stored.stale_count
            self._download_us, self._base_version = stored.download_us, stored.base_version
            # Without a contribution, the crash has ended the turn of that download.
            served_us = stored.last_served_us if has_contribution else stored.download_us
            # A turn without an outcome leaves no trace at the aggregator. So the time since the
            # store, which a rollback may have erased, does not count as a wait.
            unknown_us = 0 if stored.stored_us is None else context.now_us - stored.stored_us
            self._restored_us = max(stored.last_served_us, served_us) + unknown_us
        if self._is_stored:
            self._store_wait()

    def confirm_disk(self, recorded_base_version: int) -> None:
        """Restore the stored priority, unless the aggregator has an outcome that the disk lacks."""
        if self._restored_us is None:
            return
        if recorded_base_version <= self._base_version:
            self.last_served_us = self._restored_us
        self._restored_us = None
        self._base_version = max(self._base_version, recorded_base_version)
        self._store_state()

    def record_download(self, version: int) -> bool:
        """Note a part of `version`. Return whether it makes the attempt's first version stale."""
        self._latest_version = version
        if self._first_version is None:
            self._first_version, self._download_us = version, self._context.now_us
            self._store_state()
        max_staleness = self._context.environment.scenario.round.get_max_staleness()
        return version - self._first_version > max_staleness

    def record_outcome(self, base_version: int, is_stale: bool) -> None:
        self._base_version = max(self._base_version, base_version)
        self.finish_attempt(is_stale)

    def finish_attempt(self, is_stale: bool) -> None:
        self._context.cancel_timers(self._store_wait)
        now_us, self._first_version = self._context.now_us, None
        self._stale_count = self._stale_count + 1 if is_stale else 0
        self._update_reservation_state(is_stale)
        if not is_stale:
            self._waiting_since_us = now_us
        if self._stale_count % ATTEMPTS_PER_TURN == 0:
            self.last_served_us = now_us
        self._store_state()

    def _update_reservation_state(self, is_stale: bool) -> None:
        context, reserved_us, self._reserved_us = self._context, self._reserved_us, None
        if not is_stale:
            self._min_stale_count = MIN_STALE_COUNT
            self._is_estimate_short &= reserved_us is not None
        elif reserved_us is not None:
            max_staleness = context.environment.scenario.round.get_max_staleness()
            window_count = min(max_staleness + 1, MAX_RESERVATION_WINDOW_COUNT)
            is_too_slow = (
                context.now_us > reserved_us + window_count * context.timing.pass_window_us
            )
            if self._is_estimate_short and is_too_slow:
                # No rounds may be long enough, so it must not delay every one of them.
                self._min_stale_count = self._stale_count + MIN_STALE_COUNT
            self._is_estimate_short = True

    def create_reservation_request(
        self, training_us: int, is_lower_bound: bool
    ) -> ReservationRequest | None:
        """Return None if the next attempt needs none, or if no rounds can be long enough for it.

        If `training_us` is only a lower bound, the request is for the longest rounds.
        """
        context, timing = self._context, self._context.timing
        settings = context.environment.scenario.round
        has_handoff = context.environment.get_phase(self._latest_version).scenario.round.handoff
        # Under `all`, every round waits for every relay as long as it can, or until a rotation.
        is_awaited = settings.commit_rule == "all" and has_handoff
        if self._stale_count < self._min_stale_count or is_awaited:
            return None
        duration_us = min(
            (settings.get_max_staleness() + 1) * timing.max_round_us,
            MAX_RESERVATION_WINDOW_COUNT * timing.pass_window_us,
        )
        horizon_us = context.now_us + duration_us
        finish_s = _estimate_cycle_end_s(context, training_us, horizon_us)
        if finish_s == np.inf:
            return None
        self._reserved_us = context.now_us
        is_longest = is_lower_bound or self._is_estimate_short
        finish_us = horizon_us if is_longest else to_microseconds(finish_s)
        return ReservationRequest(self._waiting_since_us, finish_us)

    def _store_wait(self) -> None:
        """Store the state periodically until this incarnation's first attempt ends."""
        context = self._context
        self._store_state()
        period_us = context.timing.pass_window_us // STORES_PER_PASS_WINDOW
        context.set_timer(self._store_wait, context.now_us + period_us)

    def _store_state(self) -> None:
        if self._is_stored and self._restored_us is None:
            stored = StoredTurn(
                TURN_FORMAT_VERSION,
                self.last_served_us,
                self._waiting_since_us,
                self._stale_count,
                self._download_us,
                self._base_version,
                self._context.now_us,
            )
            self._context.store_value(TURN_KEY, prefix_digest(encode(stored)))


def _estimate_cycle_end_s(context: NodeContext, training_us: int, horizon_us: int) -> float:
    """Return when the relay can have fetched, trained and uploaded on idle links, or infinity."""
    environment, node = context.environment, context.node
    links, learner, nodes = environment.scenario.links, environment.learner, range(node, node + 1)
    contacts = environment.plan.list_ground_contacts(context.now_us, horizon_us, nodes)
    downlinks = GroundLinks(
        contacts, "destination", nodes, links.satellite_downlink_kbit_s, horizon_us
    )
    uplinks = GroundLinks(contacts, "source", nodes, links.satellite_uplink_kbit_s, horizon_us)
    start_s = np.array([to_seconds(context.now_us)])
    fetched_s = downlinks.build_capacity(0).compute_end_s(start_s, learner.version_byte_count)
    trained_s = fetched_s + to_seconds(training_us)
    uplink = uplinks.build_capacity(0)
    return float(uplink.compute_end_s(trained_s, learner.min_update_byte_count)[0])
