"""The commit rules other than the timer: `buffer`, `all` and the user's (`commit_plugin.py`).

They only close a round earlier than its schedule (`closing.py`), which is then the latest close
that P4 allows. A submission that the open round cannot take is queued for the next one. The queue
is not in the record: nothing in it is acknowledged, so its gateway repeats it to a new aggregator.

Under `buffer`, a round keeps a slot for each reservation that is due (`reservations.py`), and gives
it to the queue one tick before its scheduled close. The user's rule closes no such round earlier.

With `round.commit_deadline = false`, the schedule closes a round only in the drain, or when every
relay has trained on the latest version or holds its one slot, and refusals have left it incomplete.

Without `round.handoff`, a rotation closes any round that holds a contribution. So under every rule,
an empty round leaves all uploads in the queue while a reservation is due and its upload is not there.
"""

from orbitsplit.errors import InfeasibleError
from orbitsplit.protocol.aggregation.closing import CloseSchedule
from orbitsplit.protocol.aggregation.commit_plugin import (
    BufferedContribution,
    OpenRound,
    RelayStatus,
)
from orbitsplit.protocol.aggregation.ledger import Ledger
from orbitsplit.protocol.context import Environment, NodeContext
from orbitsplit.protocol.messages import ContributionHeader, Submission
from orbitsplit.protocol.policies import create_generator
from orbitsplit.units import NEVER_US, to_microseconds, to_seconds


def check_buffer_size(environment: Environment) -> None:
    """A relay contributes once from each version, so a larger buffer would never fill."""
    size, relay_count = environment.scenario.round.buffer_size, environment.relays.count
    if environment.scenario.round.commit_rule == "buffer" and size > relay_count:
        raise InfeasibleError(
            f"round.buffer_size = {size} exceeds the fleet's {relay_count} relays"
        )
    scenario = environment.scenario
    count = scenario.round.get_contribution_count(relay_count)
    if count is None or scenario.round.commit_deadline:
        return
    homes = environment.sensors.home_relay[environment.partition.clip_counts > 0]
    is_fixed = not (scenario.mobility.mobile_fraction or scenario.mobility.trace_path)
    if is_fixed and (holder_count := len(set(homes.tolist()))) < count:
        raise InfeasibleError(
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
        # The user's last answer, and the latest version and the contribution count that it is for.
        self._chosen_close_us, self._chosen_for = NEVER_US, (-1, 0)

    def has_timer(self) -> bool:
        return self._context.environment.scenario.round.has_timer()

    def get_close_us(self) -> int:
        """Return when this rule closes the open round, unless it takes another contribution first."""
        environment, ledger = self._context.environment, self._ledger
        if not (environment.policies.commit_rule and ledger.manifest):
            return 0 if self.is_round_complete() else NEVER_US
        if (state := (ledger.get_latest().number, len(ledger.manifest))) != self._chosen_for:
            close_s = environment.policies.commit_rule.get_priority(self._describe_round())
            self._chosen_close_us = to_microseconds(min(max(close_s, 0), to_seconds(NEVER_US)))
            self._chosen_for = state
        due = ledger.reservations.list_due(state[0], self._context.now_us, environment.timing)
        return min(max(self._chosen_close_us, self._get_timeout_us() if due else 0), NEVER_US)

    def _describe_round(self) -> OpenRound:
        environment, now_us, ledger = self._context.environment, self._context.now_us, self._ledger
        latest, scenario = ledger.get_latest(), environment.scenario
        end_us = now_us + to_microseconds(scenario.round.commit_horizon_s)
        passes = environment.policies.future_passes.list_passes(environment.plan, now_us, end_us)
        outcomes = map(ledger.get_last_outcome, range(environment.relays.count))
        return OpenRound(
            version=latest.number,
            opened_s=to_seconds(latest.closed_us),
            time_s=to_seconds(now_us),
            contributions=tuple(
                BufferedContribution(
                    item.relay,
                    item.base_version,
                    latest.number - item.base_version,
                    item.clip_count,
                )
                for item in ledger.manifest
            ),
            relays=tuple(
                RelayStatus(region, *((last.base_version, last.version) if last else (None, None)))
                for region, last in zip(
                    environment.relays.region_index.tolist(), outcomes, strict=True
                )
            ),
            station_passes=passes[0],
            region_passes=passes[1],
            training_s=to_seconds(environment.get_phase(latest.number).timing.training_us),
            max_staleness=scenario.round.get_max_staleness(),
            seed=create_generator(scenario.seed, "commit rule", latest.number).getrandbits(32),
        )

    def waits_without_deadline(self) -> bool:
        """Return whether the scheduled close is off. It is not once no contribution can follow."""
        context, ledger = self._context, self._ledger
        if context.environment.scenario.round.commit_deadline:
            return False
        finished_relays = ledger.list_current_relays()
        if self._has_one_per_relay:  # also with a stale base
            finished_relays.update(entry.relay for entry in ledger.manifest)
        is_exhausted = len(finished_relays) == context.environment.relays.count
        return not (is_exhausted or context.device.is_training_stopped())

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
        relays = {entry.relay for entry in header.list_entries()}
        return self._has_one_per_relay and any(
            entry.relay in relays and entry.base_version < header.base_version
            for entry in self._ledger.manifest
        )
