"""The state of a sweep that joined commands share. It writes nothing, and reads no other clock."""

import contextlib
import time
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.sweep.joining.checkpoints import list_checkpoints
from orbitsplit.experiment.sweep.joining.commands import (
    COMMAND_DIRECTORY,
    CommandMonitor,
    describe_command,
    read_activity,
)
from orbitsplit.experiment.sweep.joining.generation import get_generation_path
from orbitsplit.experiment.sweep.joining.journal import (
    JOURNAL_DIRECTORY,
    REPORT_LEASE,
    Joined,
    Journal,
)
from orbitsplit.experiment.sweep.joining.replacement import is_being_replaced
from orbitsplit.experiment.sweep.joining.results import RESULT_NAME, get_epoch_directory
from orbitsplit.records.layout import JOB_DIRECTORY, PROGRESS_DIRECTORY
from orbitsplit.records.run import Run


class JoinedStatus:
    def __init__(self, journal: Journal) -> None:
        """Watch the commands until each has shown a heartbeat, or has missed several."""
        self._journal, self._directory = journal, journal.sweep_directory
        monitor = CommandMonitor(journal)
        self._states: dict[str, str] = {}  # of each command that has not left
        while journal.state.commands.keys() - self._states.keys():
            monitor.observe_commands()
            for command_id, observation in monitor.observations.items():
                if command_id not in journal.state.commands:  # It has left since it was observed.
                    continue
                if observation.has_advanced:
                    self._states[command_id] = "running"
                elif observation.has_exited:
                    self._states[command_id] = "lost"
                elif monitor.is_silent(journal.state.commands[command_id]):
                    self._states[command_id] = "silent"
            if journal.state.commands.keys() - self._states.keys():
                time.sleep(monitor.get_interval_s())
                journal.read_entries()
        self._activities = {
            command_id: read_activity(self._directory, command_id)
            for command_id in journal.state.commands
            if self._states[command_id] == "running"
        }

    def get_record_path(self) -> Path:
        """It precedes sweep.json, which waits for the checks of the jobs."""
        return get_generation_path(self._directory, self._journal.state.generation_id)

    def is_live(self) -> bool:
        return bool(self._activities)

    def is_reported(self) -> bool:
        """Return whether results.csv has every result. A later command may have done nothing."""
        results = self._journal.state.results.values()
        last = max(results, key=lambda result: result.epoch, default=None)
        return last is None or last.job_name == REPORT_LEASE

    def describe_commands(self) -> list[dict[str, Any]]:
        """A command that has joined again after it was lost is listed once."""
        state = self._journal.state
        commands: list[tuple[Joined, str]] = [
            (command, left.reason) for command, left in state.departures
        ]
        commands += [(item, self._states[item.command_id]) for item in state.commands.values()]
        rows = {
            (command.host, command.boot_id, command.pid): {
                "host": command.host,
                "pid": command.pid,
                "state": name,
                "jobs": state.list_jobs(command.command_id),
            }
            for command, name in commands
        }
        return list(rows.values())

    def describe_job(self, name: str) -> dict[str, Any] | None:
        """Return what differs from a pending job, or None if the job's directory has its state."""
        state = self._journal.state
        lease = state.leases.get(name)
        if lease and (activity := self._activities.get(lease.command_id)):
            holder = state.commands[lease.command_id]
            status = activity.jobs.get(name, {})
            if "version" not in status:
                status = self._read_progress(name) | {"state": "starting"}
            path = f"{COMMAND_DIRECTORY}/{lease.command_id}/{PROGRESS_DIRECTORY}/{name}"
            status = status | {"progress_directory": path}
            return status | {"machines": [holder.host], "launcher_pid": holder.pid}
        if name not in state.ended_names:
            return None
        if failure := state.results[name].failure:
            return self._read_progress(name) | {"state": "failed", "reason": failure}
        staged_path = get_epoch_directory(self._directory, state.results[name]) / RESULT_NAME
        is_installed = not (staged_path.exists() or is_being_replaced(self._directory, name))
        if self.is_live() and not is_installed:  # A command is about to move it to jobs/.
            return (Run(staged_path).status or {}) | {"state": "publishing", "processes": []}
        summary = Run(self._directory / JOB_DIRECTORY / name).summary
        status = Run(self._directory / JOB_DIRECTORY / name).status or {}
        return summary and status | {
            "state": summary["status"],
            "reason": summary.get("reason"),
            "processes": [],
        }

    def describe_wait(self, name: str) -> dict[str, Any]:
        """Return why an incomplete job that no live command holds is not running."""
        state, progress = self._journal.state, self._read_progress(name)
        if not self.is_live():
            cause = "a command; none is running"
        elif lease := state.leases.get(name):
            holder = state.commands[lease.command_id]
            cause = (
                f"the lease of {describe_command(holder)} to expire, after "
                f"{holder.lease_timeout_s:g} s of silence"
            )
        elif all(activity.is_starting for activity in self._activities.values()):
            cause = "the checks of the jobs"
        else:
            cause = "a command with free cores and memory"
        if failures := state.failures.get(name):
            cause += f", to retry after the failure: {failures[-1].failure}"
        is_interrupted = progress and not self.is_live()
        return progress | {
            "state": "interrupted" if is_interrupted else "pending",
            "waiting_for": cause,
        }

    def _read_progress(self, name: str) -> dict[str, Any]:
        """Return the job's status when its last checkpoint was published."""
        for path in list_checkpoints(self._journal, name):
            with contextlib.suppress(InputError):
                return (Run(path).status or {}) | {"processes": [], "waiting_for": None}
        return {}


def read_joined_status(sweep_directory: Path) -> JoinedStatus | None:
    """Return None unless joined commands were the last to use the directory."""
    if not (sweep_directory / JOURNAL_DIRECTORY).is_dir():
        return None
    journal = Journal(sweep_directory)
    journal.read_entries()
    if not get_generation_path(sweep_directory, journal.state.generation_id).exists():
        return None
    return JoinedStatus(journal)
