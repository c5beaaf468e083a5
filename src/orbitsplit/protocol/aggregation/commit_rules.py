"""The commit rules that count contributions: `buffer` and `all`.

They only close a round earlier than its schedule (`closing.py`), which is then the latest close
that P4 allows. A submission that the open round cannot take is queued for the next one. The queue
is not in the record: nothing in it is acknowledged, so its gateway repeats it to a new aggregator.

Under `buffer`, a round keeps a slot for each reservation that is due (`reservations.py`), and gives
it to the queue one tick before its scheduled close.

With `round.commit_deadline = false`, the schedule closes a round only in the drain, or when every
relay has trained on the latest version and refusals have left the round incomplete.

Without `round.handoff`, a rotation closes any round that holds a contribution. So under every rule,
an empty round leaves all uploads in the queue while a reservation is due and its upload is not there.
"""

from orbitsplit.errors import InputError
from orbitsplit.protocol.aggregation.closing import CloseSchedule
from orbitsplit.protocol.aggregation.ledger import Ledger
from orbitsplit.protocol.context import Environment, NodeContext
from orbitsplit.protocol.messages import ContributionHeader, Submission
from orbitsplit.units import NEVER_US


def check_buffer_size(environment: Environment) -> None:
    """A relay trains once on each version, so a larger buffer would never fill."""
    size, relay_count = environment.scenario.round.buffer_size, environment.relays.count
    if environment.scenario.round.commit_rule == "buffer" and size > relay_count:
        raise InputError(f"round.buffer_size = {size} exceeds the fleet's {relay_count} relays")
    scenario = environment.scenario
    count = scenario.round.get_contribution_count(relay_count)
    if count is None or scenario.round.commit_deadline:
        return
    homes = environment.sensors.home_relay[environment.partition.clip_counts > 0]
    is_fixed = not (scenario.mobility.mobile_fraction or scenario.mobility.trace_path)
    if is_fixed and (holder_count := len(set(homes.tolist()))) < count:
        raise InputError(
            f"with round.commit_deadline = false, a round waits for {count} contributions, but "
            f"only {holder_count} relays have a sensor with clips"
        )


class CommitRule:
    def __init__(self, context: NodeContext, ledger: Ledger, schedule: CloseSchedule) -> None:
        environment = context.environment
        settings = environment.scenario.round
        self._context = context
        self._ledger = ledger
        self._schedule = schedule
        self._required_count = settings.get_contribution_count(environment.relays.count)
        self._has_one_per_relay = settings.commit_rule == "all"
        self._queue: dict[ContributionHeader, tuple[int, Submission]] = {}  # in arrival order

    def has_timer(self) -> bool:
        return self._required_count is None

    def waits_without_deadline(self) -> bool:
        """Return whether the scheduled close is off. It is not once no contribution can follow."""
        context, ledger = self._context, self._ledger
        return not (
            context.environment.scenario.round.commit_deadline
            or context.device.is_training_stopped()
            or ledger.count_current_outcomes() == context.environment.relays.count
        )

    def has_queue(self) -> bool:
        return bool(self._queue)

    def is_round_complete(self) -> bool:
        count = self._required_count
        return count is not None and len(self._ledger.manifest) >= count

    def defer_submission(
        self, gateway: int, submission: Submission, is_term_ending: bool = False
    ) -> bool:
        """Queue `submission` if it belongs to a later round or term. Return whether it does.

        A query for a queued payload stays unanswered, or its relay would upload again.
        """
        header = submission.header
        if queued := self._queue.get(header):
            if submission.payload is not None and submission != queued[1]:
                self._queue[header] = (gateway, submission)
            return True
        if submission.payload is None:
            return False
        reserved = self._list_reserved_relays()
        # A round opens during its parent's write, before the queue is applied to it.
        is_next = header.relay in reserved or self._find_next_header(reserved) is None
        must_wait = self._must_wait(header, reserved, self._must_stay_empty())
        if is_next and not is_term_ending and not must_wait:
            return False
        self._queue[header] = (gateway, submission)
        return True

    def pop_submission(self) -> tuple[int, Submission] | None:
        """Remove the oldest queued submission that the open round can take, with its gateway."""
        if self.is_round_complete() or not self._queue:
            return None
        header = self._find_next_header(self._list_reserved_relays())
        return None if header is None else self._queue.pop(header)

    def get_release_us(self) -> int:
        """Return when the queue gets the open round's reserved slots, if it waits for them."""
        if self._queue and self._must_stay_empty():
            return self._get_empty_timeout_us()
        return self._get_timeout_us() if self._queue and self._list_reserved_relays() else NEVER_US

    def _find_next_header(self, reserved_relays: list[int]) -> ContributionHeader | None:
        stays_empty = self._must_stay_empty()
        headers = (
            item for item in self._queue if not self._must_wait(item, reserved_relays, stays_empty)
        )
        return next(headers, None)

    def _must_stay_empty(self) -> bool:
        """Return whether a contribution would let a rotation close a reserved round too early."""
        context, ledger = self._context, self._ledger
        number = ledger.get_latest().number
        if ledger.manifest or context.environment.get_phase(number).scenario.round.handoff:
            return False
        due = ledger.reservations.list_due(number, context.now_us, context.timing)
        awaited = {item.relay for item in due[: self._required_count]}
        awaited.difference_update(header.relay for header in self._queue)
        return bool(awaited) and context.now_us < self._get_empty_timeout_us()

    def _get_empty_timeout_us(self) -> int:
        """Leave W / 2 for a rotation before the latest close, unless the round is then below W."""
        parent, timing = self._ledger.get_latest(), self._context.timing
        close_us, window_us = self._schedule.get_latest_close_us(parent), timing.pass_window_us
        timeout_us = max(close_us - window_us // 2, parent.closed_us + window_us)
        return min(timeout_us, close_us - timing.tick_us)

    def _get_timeout_us(self) -> int:
        close_us = self._schedule.get_earliest_close_us(self._ledger.get_latest())
        return close_us - self._context.timing.tick_us

    def _count_free_slots(self) -> int:
        return (self._required_count or 0) - len(self._ledger.manifest)

    def _list_reserved_relays(self) -> list[int]:
        context, ledger, slot_count = self._context, self._ledger, self._count_free_slots()
        if slot_count <= 0:
            return []
        due = ledger.reservations.list_due(
            ledger.get_latest().number, context.now_us, context.timing
        )
        if not due or context.now_us >= self._get_timeout_us():
            return []
        return [item.relay for item in due[:slot_count]]

    def _must_wait(
        self, header: ContributionHeader, reserved_relays: list[int], stays_empty: bool
    ) -> bool:
        if self.is_round_complete() or (stays_empty and self._ledger.needs_payload(header)):
            return True
        if reserved_relays and len(reserved_relays) == self._count_free_slots():
            return header.relay not in reserved_relays and self._ledger.needs_payload(header)
        return self._has_one_per_relay and any(
            entry.relay == header.relay and entry.base_version < header.base_version
            for entry in self._ledger.manifest
        )
