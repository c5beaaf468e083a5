"""A client's history log. It outlives the client, so it also records what a crash destroyed."""

from orbitsplit.protocol.messages import ContributionHeader
from orbitsplit.records import events
from orbitsplit.records.events import ContributionRow, Row, StepRow
from orbitsplit.runtime.host_files import HostFiles

STEP_OUTCOMES = (events.StepApplied, events.StepRefused, events.StepAbandoned)
CONTRIBUTION_OUTCOMES = (
    events.ContributionAcknowledged,
    events.ContributionRefused,
    events.ContributionLost,
    events.ContributionSuperseded,
)


def close_contributions(
    files: HostFiles,
    name: str,
    time_us: int,
    reason: str,
    retained: ContributionHeader | None = None,
) -> None:
    """Record as lost each contribution without an outcome, except the one still on disk."""
    open_rows: dict[tuple[int, bytes], ContributionRow] = {}
    for row in files.read_log(name):
        if isinstance(row, events.ContributionSent):
            open_rows[row.base_version, row.payload_digest] = row
        elif isinstance(row, CONTRIBUTION_OUTCOMES):
            open_rows.pop((row.base_version, row.payload_digest), None)
    if retained:
        open_rows.pop((retained.base_version, retained.payload_digest), None)
    files.append_log(
        name,
        [
            events.ContributionLost(
                time_us, row.relay, row.base_version, row.payload_digest, reason
            )
            for row in open_rows.values()
        ],
    )


def close_steps(files: HostFiles, name: str, time_us: int) -> None:
    """Record as abandoned each open step in a log whose writer was killed."""
    open_rows: dict[int, StepRow] = {}
    for row in files.read_log(name):
        if isinstance(row, events.StepSent):
            open_rows[row.sensor] = row
        elif isinstance(row, STEP_OUTCOMES):
            open_rows.pop(row.sensor, None)
    rows: list[Row] = [
        events.StepAbandoned(
            max(time_us, row.time_us),
            row.sensor,
            row.relay,
            row.attachment,
            row.base_version,
            row.step,
            "crash",
        )
        for row in open_rows.values()
    ]
    files.append_log(name, rows)
