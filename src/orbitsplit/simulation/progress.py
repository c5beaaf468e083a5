"""What the observer knows of a job from the nodes' observations."""

from orbitsplit.protocol import observations as o
from orbitsplit.protocol.consensus.record import (
    NO_POSITION,
    Member,
    Position,
    Record,
    decode_manifest,
)

# Of one relay on one version. The first may have begun before the end of a fault, and near
# `strategy.max_update_norm` another draw of sensors and clips can succeed.
DIVERGED_ATTEMPT_COUNT = 3


class Progress:
    def __init__(self) -> None:
        self.started: o.WriteObserved | None = None  # the highest write that began
        self.confirmed: o.WriteObserved | None = None  # the highest that reached a quorum
        # Those above `confirmed`. A candidate may adopt any of them, not only the highest.
        self.unconfirmed: list[o.WriteObserved] = []
        # By position from `confirmed` on: the replicas that have stored a record with witnesses.
        self.witnessed_holders: dict[Position, tuple[Member, ...]] = {}
        self.relay_activities: dict[int, str] = {}
        # By relay: when its activity last changed, or its upload last reached a new size.
        self.relay_progress_us: dict[int, int] = {}
        self._upload_sizes: dict[int, tuple[int, int]] = {}  # the base version and the most bytes
        self._successors: dict[int, int] = {}
        self.version = -1
        self.commit_us = 0
        # By relay, when its last results on the base `version` were first refused for a defect.
        self.diverged_relays: dict[int, list[int]] = {}
        self._refused_results: set[tuple[int, ...]] = set()  # An old disk submits one again.
        self.refused_relays: set[int] = set()  # for a defect, since their last inclusion

    def handle_observation(self, observation: o.Observation) -> None:
        match observation:
            case o.RelayObserved():
                self.relay_activities[observation.relay] = observation.activity
                self.relay_progress_us[observation.relay] = observation.time_us
                if (result := observation.refused_result) is None:
                    return
                self.refused_relays.add(observation.relay)
                key = observation.relay, *result
                if result[0] == self.version and key not in self._refused_results:
                    self._refused_results.add(key)
                    times_us = self.diverged_relays.setdefault(observation.relay, [])
                    times_us[:] = [*times_us, observation.time_us][-DIVERGED_ATTEMPT_COUNT:]
            case o.UploadAdvanced():
                size = (observation.base_version, observation.byte_count)
                if size > self._upload_sizes.get(observation.relay, (-1, 0)):
                    self._upload_sizes[observation.relay] = size
                    self.relay_progress_us[observation.relay] = observation.time_us
            case o.WriteObserved():
                if observation.position >= (self.started.position if self.started else NO_POSITION):
                    self.started = observation
                if observation.is_confirmed and observation.position > (
                    self.confirmed.position if self.confirmed else NO_POSITION
                ):
                    self.confirmed = observation
                confirmed = self.confirmed.position if self.confirmed else NO_POSITION
                self.unconfirmed = [
                    write
                    for write in (*self.unconfirmed, observation)
                    if write.position > confirmed
                ]
                self.witnessed_holders = {
                    position: holders
                    for position, holders in self.witnessed_holders.items()
                    if position >= confirmed
                }
            case o.WitnessesRequested():
                if self.confirmed is None or observation.position >= self.confirmed.position:
                    self.witnessed_holders[observation.position] = observation.holders
            case o.SuccessorChosen():
                self._successors[observation.satellite] = observation.successor
            case o.VersionPublished() if observation.version.info.number > self.version:
                self.version, self.commit_us = observation.version.info.number, observation.time_us
                self.diverged_relays.clear()
                self._refused_results.clear()
                if self.refused_relays:
                    entries = decode_manifest(observation.version.manifest)
                    self.refused_relays.difference_update(entry.relay for entry in entries)

    def start_epoch(self, now_us: int, record: Record) -> None:
        """Replace the observed writes by `record`, which a start or a cold start installs."""
        self.confirmed, self.witnessed_holders = None, {}
        self.started = o.WriteObserved(
            now_us, record.get_position(), False, record.members, (), (), -1, 0, 0
        )
        self.unconfirmed = [self.started]

    def is_round_empty(self) -> bool:
        write = self.confirmed
        return write is not None and write is self.started and not write.contribution_count

    def list_replica_sets(self) -> list[tuple[Member, ...]]:
        """Return the replica sets of every write that a candidate could adopt."""
        writes = [write for write in (*self.unconfirmed, self.confirmed) if write]
        return [
            members for write in writes for members in (write.members, write.old_members) if members
        ]

    def get_aggregator(self) -> int | None:
        return self.started.position[0].satellite if self.started else None

    def get_successor(self) -> int | None:
        aggregator = self.get_aggregator()
        return None if aggregator is None else self._successors.get(aggregator)

    def list_replicas(self) -> list[int]:
        return [member.satellite for member in self.confirmed.members] if self.confirmed else []

    def count_relays(self, activity: str) -> int:
        return list(self.relay_activities.values()).count(activity)
