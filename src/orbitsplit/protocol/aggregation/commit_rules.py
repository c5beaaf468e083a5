"""The commit rules that count contributions: `buffer` and `all`.

They only close a round earlier than its schedule (`closing.py`), which is then the latest close
that P4 allows. A submission that the open round cannot take is queued for the next one. The queue
is not in the record: nothing in it is acknowledged, so its gateway repeats it to a new aggregator.
"""

from orbitsplit.errors import InputError
from orbitsplit.protocol.aggregation.ledger import Ledger
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.messages import ContributionHeader, Submission


def check_buffer_size(environment: Environment) -> None:
    """A relay trains once on each version, so a larger buffer would never fill."""
    size, relay_count = environment.scenario.round.buffer_size, environment.relays.count
    if environment.scenario.round.commit_rule == "buffer" and size > relay_count:
        raise InputError(f"round.buffer_size = {size} exceeds the fleet's {relay_count} relays")


class CommitRule:
    def __init__(self, environment: Environment, ledger: Ledger) -> None:
        settings = environment.scenario.round
        self._ledger = ledger
        self._required_count = settings.get_contribution_count(environment.relays.count)
        self._has_one_per_relay = settings.commit_rule == "all"
        self._queue: dict[ContributionHeader, tuple[int, Submission]] = {}  # in arrival order

    def has_timer(self) -> bool:
        return self._required_count is None

    def is_round_complete(self) -> bool:
        count = self._required_count
        return count is not None and len(self._ledger.manifest) >= count

    def defer_submission(self, gateway: int, submission: Submission) -> bool:
        """Queue `submission` if it belongs to a later round. Return whether it does.

        A query for a queued payload stays unanswered, or its relay would upload again.
        """
        header = submission.header
        if queued := self._queue.get(header):
            if submission.payload is not None and submission != queued[1]:
                self._queue[header] = (gateway, submission)
            return True
        if submission.payload is None or not self._must_wait(header):
            return False
        self._queue[header] = (gateway, submission)
        return True

    def pop_submission(self) -> tuple[int, Submission] | None:
        """Remove the oldest queued submission that the open round can take, with its gateway."""
        if self.is_round_complete():
            return None
        header = next((header for header in self._queue if not self._must_wait(header)), None)
        return None if header is None else self._queue.pop(header)

    def _must_wait(self, header: ContributionHeader) -> bool:
        return self.is_round_complete() or (
            self._has_one_per_relay
            and any(
                entry.relay == header.relay and entry.base_version < header.base_version
                for entry in self._ledger.manifest
            )
        )
