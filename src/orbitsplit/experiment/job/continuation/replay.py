"""Chooses where a resumed job starts, and checks that it repeats what its clients have seen.

The job replays from its last checkpoint, or from time 0. Until it has reproduced every version and
every outcome, its former disks and logs are kept. If it cannot, the next attempt restores them and
makes a cold start, which keeps those versions but changes the later ones. A job that began in an
earlier format makes the cold start at once, unless it has a checkpoint of this build.
"""

import contextlib
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

import msgspec

from orbitsplit.backends.recovery import (
    read_discarded_digests,
    read_saved_identities,
    write_discarded_digests,
)
from orbitsplit.errors import InputError, JobError, ReplayDivergedError
from orbitsplit.experiment.job.checkpoint_store import Checkpoint, CheckpointStore
from orbitsplit.experiment.job.continuation.absent_versions import restore_absent_versions
from orbitsplit.experiment.job.continuation.backup import (
    commit_backup,
    copy_log_prefixes,
    create_backup,
    restore_backup,
)
from orbitsplit.experiment.job.continuation.damaged_manifests import repair_manifests
from orbitsplit.experiment.job.continuation.discarded_payloads import unlist_discarded_payloads
from orbitsplit.experiment.job.continuation.mixed_records import (
    check_cold_start,
    cut_damaged_logs,
    discard_foreign_availability,
)
from orbitsplit.experiment.job.continuation.rewind import (
    Rewind,
    find_stop,
    read_kept_commit_times_us,
    read_rewind,
)
from orbitsplit.experiment.job.durability import (
    mark_logs_synced,
    record_shortened_logs,
    replace_log,
    restore_clock,
)
from orbitsplit.experiment.job.summary import is_unplanned_fault
from orbitsplit.records import events, layout
from orbitsplit.records.clock import find_clock
from orbitsplit.records.events import Row
from orbitsplit.records.files import (
    format_version_stem,
    sync_directory,
    unshare_files,
    write_atomically,
)
from orbitsplit.records.log import chain_rows, encode_frame, read_frame_range
from orbitsplit.records.names import format_contribution_id
from orbitsplit.records.ownership import list_entries
from orbitsplit.records.run import Run
from orbitsplit.units import NEVER_US

Outcome = events.ContributionAcknowledged | events.ContributionRefused


class ForkError(InputError):
    """The source of a fork cannot be replayed up to its version."""


class Replay:
    """A resumed job, until it has reproduced every version and outcome that a client saw."""

    def __init__(
        self,
        run_directory: Path,
        store: CheckpointStore,
        checkpoint: Checkpoint | None,
        rewind: Rewind | None,
        compares_outcomes: bool,
    ) -> None:
        self._directory = run_directory
        self._store = store
        self._start_us = start_us = checkpoint.time_us if checkpoint else -1
        self._log_starts = checkpoint.log_byte_counts if checkpoint else {}
        self._rewind = rewind
        run, end_us = Run(run_directory), rewind.time_us if rewind else NEVER_US
        times_us = read_kept_commit_times_us(run, rewind)
        self.version_count = max(times_us, default=-1) + 1
        stored_numbers = {int(path.stem) for path in run.list_manifest_paths()}
        digests = {number: row.digest for number, row in run.read_adoptions().items()}
        self._absent_digests = {  # of the versions that have no manifest to be compared with
            number: digests[number] for number in digests.keys() & times_us.keys() - stored_numbers
        }
        self._discarded_digests = read_discarded_digests(run_directory)
        if not (rewind and rewind.fork_source):  # A fork's disks never held the later ones.
            self._discarded_digests |= {digests[number] for number in digests.keys() - times_us}
            self._discarded_digests |= read_saved_identities(
                run_directory, stored_numbers - times_us.keys()
            )
        outcomes = self._read_former_outcomes(run) if compares_outcomes else []
        self._outcomes = [row for row in outcomes if start_us < row.time_us < end_us]
        self._end_us = max(
            [*times_us.values(), *(row.time_us for row in self._outcomes)], default=0
        )

    def has_caught_up(self, now_us: int, version_count: int) -> bool:
        return now_us >= self._end_us and version_count >= self.version_count

    def has_other_digest(self, number: int, digest: bytes) -> bool:
        """Return whether the reader saw another digest of a version whose files are absent."""
        return self._absent_digests.get(number, digest) != digest

    def check_outcomes(self) -> None:
        """Report a divergence unless the relays' new logs hold every former outcome."""
        replayed = set(map(msgspec.msgpack.encode, self._read_new_outcomes()))
        for row in self._outcomes:
            if msgspec.msgpack.encode(row) not in replayed:
                name = format_contribution_id(row.relay, row.base_version)
                self.report_divergence(f"the outcome of {name}")

    def report_divergence(self, subject: str) -> NoReturn:
        reason = f"the replay did not reproduce {subject}"
        if self._rewind and self._rewind.fork_source:
            raise ForkError(
                f"--fork {self._rewind.fork_source}: {reason}. That run had an unplanned fault, or "
                "another CPU type or release, or [stop] now ends the job before --at-version"
            )
        if self._rewind and self._rewind.version_count is not None:
            raise JobError(
                f"{reason}, and the disks exclude a cold start, because an input file changed "
                "while they were written"
            )
        if absent_numbers := sorted(self._absent_digests):
            raise JobError(
                f"{reason}, and {layout.VERSION_DIRECTORY}/ lacks versions {absent_numbers}, "
                "which no satellite's disk holds; restore their files"
            )
        write_atomically(self._directory / layout.DIVERGENCE_FILE, reason.encode(), sync=True)
        raise ReplayDivergedError(f"{reason}; the job continues with a cold start")

    def commit_replay(self) -> None:
        """Let the new disks and logs, which must be synced, replace the former ones."""
        self._store.retain_checkpoints(
            [entry for entry in self._store.checkpoints if entry.time_us <= self._start_us]
        )
        write_discarded_digests(self._directory, self._discarded_digests)
        names = _list_version_files(self._directory, self.version_count)
        names += unlist_discarded_payloads(self._directory) if self._rewind else []
        commit_backup(self._directory, names)
        _delete_rewind(self._directory)

    def _read_former_outcomes(self, run: Run) -> list[Outcome]:
        try:
            return self._read_new_outcomes()
        except InputError:  # Only the watermark tells whether a power loss explains the damage.
            return _select_outcomes(run.read_relay_history())

    def _read_new_outcomes(self) -> list[Outcome]:
        """Return those that the relays have logged since the checkpoint."""
        outcomes = []
        for path in self._directory.glob(layout.RELAY_LOG_PATTERN):
            start = self._log_starts.get(str(path.relative_to(self._directory)), 0)
            outcomes += _select_outcomes(chain_rows(read_frame_range(path, start)))
        return outcomes


@dataclass(frozen=True)
class StartPoint:
    """With no field set, the job starts at time 0."""

    checkpoint: Checkpoint | None = None
    replay: Replay | None = None
    cold_start_us: int = 0
    divergence: str | None = None  # why the job makes a cold start


def prepare_resume(run_directory: Path, store: CheckpointStore, is_in_sweep: bool) -> StartPoint:
    """Leave the logs as they were at the returned point. No process of the job is running.

    A sweep's job must give its seed's own result, so it discards what follows an unplanned fault.
    """
    divergence = None
    with contextlib.suppress(FileNotFoundError):
        divergence = (run_directory / layout.DIVERGENCE_FILE).read_text()
    if divergence:
        write_atomically(run_directory / layout.REPLAY_FAILURE_FILE, divergence.encode(), sync=True)
    record_shortened_logs(run_directory)
    restore_backup(run_directory)
    restore_clock(run_directory)
    restore_absent_versions(run_directory)
    repair_manifests(run_directory)
    discard_foreign_availability(run_directory, requires_length=False)
    store.load_checkpoints()
    store.retain_checkpoints(store.checkpoints)
    reserved_us = find_clock(run_directory).resume_us
    frame_ends = store.checkpoints[-1].log_byte_counts if store.checkpoints else {}
    mark_logs_synced(run_directory, reserved_us, frame_ends)
    rewind, fault_us = find_replay_rewind(run_directory, is_in_sweep)
    candidates = [
        entry
        for entry in store.checkpoints
        if not (rewind and entry.time_us >= rewind.time_us)
        and not (fault_us is not None and entry.has_unplanned_faults)
    ]
    checkpoint = candidates[-1] if candidates else None
    history = Run(run_directory).format_history
    allows_cold_start = rewind is None or rewind.version_count is None
    if history.has_earlier_part() and checkpoint is None and allows_cold_start:
        divergence = f"the job began in format {history.initial_format}, which cannot be replayed"
        write_atomically(run_directory / layout.REPLAY_FAILURE_FILE, divergence.encode(), sync=True)
    if divergence:
        check_cold_start(run_directory)
        discard_foreign_availability(run_directory, requires_length=True)
        cut_damaged_logs(run_directory)
        unshare_files(  # A replay writes new files, but a cold start continues these.
            run_directory / name
            for name in list_entries(run_directory).own
            if name.partition("/")[0] in layout.REPLAYED_ENTRIES
        )
        if read_rewind(run_directory) or find_stop(Run(run_directory)):
            _cancel_stop(run_directory, store)
        return StartPoint(cold_start_us=reserved_us, divergence=divergence)
    # A fork's source has other clients, and a fault can change an outcome before it is detected.
    compares_outcomes = fault_us is None and not (rewind and rewind.fork_source)
    try:
        replay = Replay(run_directory, store, checkpoint, rewind, compares_outcomes)
    except (InputError, OSError):  # The replay is compared with the rows before a log's damage.
        cut_damaged_logs(run_directory)
        replay = Replay(run_directory, store, checkpoint, rewind, compares_outcomes)
    create_backup(run_directory)
    if checkpoint:
        backup = run_directory / layout.BACKUP_DIRECTORY
        copy_log_prefixes(backup, run_directory, checkpoint.log_byte_counts)
    return StartPoint(checkpoint, replay)


def find_replay_rewind(run_directory: Path, is_in_sweep: bool) -> tuple[Rewind | None, int | None]:
    """Return what a replay discards, and the time of the unplanned fault that it undoes."""
    rewind = read_rewind(run_directory)
    fault_us = _find_unplanned_fault_us(run_directory) if is_in_sweep else None
    if fault_us is not None and (rewind is None or fault_us < rewind.time_us):
        rewind = Rewind(fault_us)
    return rewind, fault_us


def has_resumed_cold(rows: Iterable[Row]) -> bool:
    """Return whether the events hold a resume's cold start, so the result is not the seed's own."""
    return any(isinstance(row, events.ColdStarted) and row.reason == "resume" for row in rows)


def read_replay_failure(run_directory: Path, rows: Iterable[Row], is_central: bool) -> str | None:
    """Return why a resume made a cold start, in any attempt, unless a rewind has discarded that."""
    has_cold_start = has_resumed_cold(rows)  # Central training logs none once it has stopped.
    if (path := run_directory / layout.REPLAY_FAILURE_FILE).exists():
        return path.read_text() if has_cold_start or is_central else None
    return "a replay failed under an earlier release" if has_cold_start else None


def _find_unplanned_fault_us(run_directory: Path) -> int | None:
    """Return the time of the first unplanned fault, if a replay can undo it."""
    rows = list(Run(run_directory).read_events())
    times_us = [row.time_us for row in rows if is_unplanned_fault(row)]
    return times_us[0] if times_us and not has_resumed_cold(rows) else None


def _select_outcomes(rows: Iterable[Row]) -> list[Outcome]:
    return [row for row in rows if isinstance(row, Outcome)]


def _cancel_stop(run_directory: Path, store: CheckpointStore) -> None:
    """Let the cold start derive the stop from the current limits. The drain's versions stay.

    A copy can have an extension's limits without its rewind. Batteries stay depleted.
    """
    stop = find_stop(run := Run(run_directory))
    if not (stop and stop.reason == events.BATTERIES_DEPLETED):
        store.retain_checkpoints([])  # they hold the length of the event log
        rows = [row for row in run.read_events() if not isinstance(row, events.TrainingStopped)]
        replace_log(run_directory, layout.EVENT_LOG, b"".join(encode_frame([row]) for row in rows))
    _delete_rewind(run_directory)


def _delete_rewind(run_directory: Path) -> None:
    (run_directory / layout.REWIND_FILE).unlink(missing_ok=True)
    sync_directory(run_directory)


def _list_version_files(run_directory: Path, first_number: int) -> list[str]:
    """Return the files of the versions from `first_number` on: the last first, with its manifest."""
    names = []
    numbers = [int(path.stem) for path in Run(run_directory).list_manifest_paths()]
    for stem in (format_version_stem(number) for number in numbers[::-1] if number >= first_number):
        names += [
            f"{layout.VERSION_DIRECTORY}/{stem}.json",
            f"{layout.VERSION_DIRECTORY}/{stem}.safetensors",
            f"{layout.AUDIT_DIRECTORY}/{stem}.safetensors",
            f"{layout.PAYLOAD_DIRECTORY}/state-{stem}.safetensors",
        ]
    return [name for name in names if (run_directory / name).exists()]
