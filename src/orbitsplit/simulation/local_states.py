"""The relays' local tensors after each version. Relays show them to the observer, so no link does."""

from orbitsplit.protocol.consensus.record import decode_manifest
from orbitsplit.protocol.observations import LocalStateObserved
from orbitsplit.protocol.stored import StoredVersion


class LocalStates:
    def __init__(self, max_staleness: int) -> None:
        self._max_staleness = max_staleness
        self._pending: dict[tuple[int, int, bytes], bytes] = {}  # by relay, base version and digest
        self._stored: dict[
            int, bytes
        ] = {}  # by relay, from its restart until a merge of a pending one

    def record_state(self, observation: LocalStateObserved) -> None:
        if observation.contribution:
            self._pending[observation.relay, *observation.contribution] = observation.state
        else:
            self._stored[observation.relay] = observation.state

    def take_states(self, version: StoredVersion) -> dict[int, bytes]:
        """Return those of the relays of `version`, and forget what no later one can merge.

        A cold start loses the states of acknowledged contributions, but their relays have stored them.
        It also publishes the latest version again, which must leave those for the open round.
        """
        if not (self._pending or self._stored):
            return {}
        states = {}
        for entry in sorted(
            decode_manifest(version.manifest), key=lambda entry: entry.base_version
        ):
            key = entry.relay, entry.base_version, entry.payload_digest
            if key in self._pending:
                self._stored.pop(entry.relay, None)
            if state := self._pending.pop(key, self._stored.get(entry.relay)):
                states[entry.relay] = state
        min_base = version.info.number - self._max_staleness
        self._pending = {key: state for key, state in self._pending.items() if key[1] >= min_base}
        return dict(sorted(states.items()))
