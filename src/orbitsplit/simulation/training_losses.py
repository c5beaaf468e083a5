"""The training loss of each version. Relays show theirs to the observer, so no link carries it."""

import operator

from orbitsplit.protocol.consensus.record import decode_manifest
from orbitsplit.protocol.observations import RelayObserved
from orbitsplit.protocol.stored import StoredVersion
from orbitsplit.records.member_values import map_members


class TrainingLosses:
    def __init__(self, max_staleness: int) -> None:
        self._max_staleness = max_staleness
        self._losses: dict[tuple[int, int, bytes], float] = {}  # by relay, base version and digest

    def record_loss(self, observation: RelayObserved) -> None:
        if observation.contribution_loss:
            base_version, digest, loss = observation.contribution_loss
            self._losses[observation.relay, base_version, digest] = loss

    def take_mean(self, version: StoredVersion) -> float | None:
        """Return the mean over the clips of `version`, and forget what no later one can merge.

        A cold start loses the losses of the contributions that were already acknowledged.
        """
        total, clip_count = 0.0, 0
        for entry in decode_manifest(version.manifest):
            loss = self._losses.pop((entry.relay, entry.base_version, entry.payload_digest), None)
            if loss is not None:
                total += map_members(operator.mul, entry.clip_count, loss)
                clip_count += entry.clip_count
        min_base = version.info.number - self._max_staleness
        self._losses = {key: loss for key, loss in self._losses.items() if key[1] >= min_base}
        return map_members(operator.truediv, total, clip_count) if clip_count else None
