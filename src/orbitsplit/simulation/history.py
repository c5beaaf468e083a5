"""A client's history log. It outlives the client, so it also records what a crash destroyed."""

from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.messages import ContributionHeader
from orbitsplit.protocol.training.sensor import list_unsent_activations
from orbitsplit.records import events
from orbitsplit.records.events import Row, StepRow
from orbitsplit.records.member_values import list_members, map_members
from orbitsplit.simulation.storage import Storage

STEP_OUTCOMES = (events.StepApplied, events.StepRefused, events.StepAbandoned)
CONTRIBUTION_OUTCOMES = (
    events.ContributionAcknowledged,
    events.ContributionRefused,
    events.ContributionLost,
    events.ContributionSuperseded,
)


def close_contributions(
    storage: Storage,
    name: str,
    time_us: int,
    reason: str,
    retained: ContributionHeader | None = None,
) -> None:
    """Record as lost each contribution without an outcome, except the one still on disk.

    The history has no digest of steps that were completed but never sent, so that digest is empty.
    """
    map_members(_close_contributions, storage, name, time_us, reason, retained)


def _close_contributions(
    storage: Storage, name: str, time_us: int, reason: str, retained: ContributionHeader | None
) -> None:
    open_relays: dict[tuple[int, bytes], int] = {}  # by base version and payload digest
    decided: set[tuple[int, bytes]] = set()  # a rolled-back disk can send such work again
    for row in storage.read_log(name):
        if isinstance(row, events.GradientsSent | events.GradientsScheduled):
            open_relays[row.base_version, b""] = row.relay
            if not row.sensors:  # The schedule was withdrawn.
                del open_relays[row.base_version, b""]
        elif isinstance(row, events.ContributionSent):
            open_relays.pop((row.base_version, b""), None)
            open_relays[row.base_version, row.payload_digest] = row.relay
        elif isinstance(row, CONTRIBUTION_OUTCOMES):
            open_relays.pop((row.base_version, row.payload_digest), None)
            if not isinstance(row, events.ContributionLost):
                decided.add((row.base_version, row.payload_digest))
    if retained:
        for digest in (retained.payload_digest, b""):
            open_relays.pop((retained.base_version, digest), None)
    storage.append_log(
        name,
        [
            events.ContributionLost(time_us, relay, base_version, digest, reason)
            for (base_version, digest), relay in open_relays.items()
            if (base_version, digest) not in decided
        ],
    )


def close_steps(environment: Environment, storage: Storage, name: str, time_us: int) -> None:
    """Record as abandoned each open step in a log whose writer was killed."""
    for member in list_members(storage):
        _close_steps(environment, member, name, time_us)


def _close_steps(environment: Environment, storage: Storage, name: str, time_us: int) -> None:
    open_rows: dict[int, StepRow] = {}
    repeated_byte_counts: dict[int, int] = {}
    for row in storage.read_log(name):
        if isinstance(row, events.StepSent):
            open_rows[row.sensor], repeated_byte_counts[row.sensor] = row, 0
        elif isinstance(row, events.FramesRepeated):
            repeated_byte_counts[row.sensor] = row.sent_byte_count
        elif isinstance(row, STEP_OUTCOMES):
            open_rows.pop(row.sensor, None)
    rows: list[Row] = []
    for sensor, step in open_rows.items():
        end_us, version = max(time_us, step.time_us), step.base_version
        unsent = events.ActivationsUnsent(
            step.time_us, sensor, version, repeated_byte_counts[sensor]
        )
        rows += list_unsent_activations(environment, unsent, end_us)
        rows.append(
            events.StepAbandoned(
                end_us, sensor, step.relay, step.attachment, version, step.step, "crash"
            )
        )
    storage.append_log(name, rows)
