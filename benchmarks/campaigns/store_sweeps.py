"""Runs `sweep --store` and its workers on several simulated machines, through a seeded schedule of faults.

The faults are those of `joined_sweeps.py`, and strike the submitter too. The store is on the shared disk,
and a fifth of the faults damage one of its objects. The jobs read files and write artifacts.

Every sweep must end with the versions, logs, metrics and files of an undisturbed one. A second submitter
then installs it elsewhere, and must get the same results. Of four seeds, one extends a finished sweep,
and one writes the report.
"""

import argparse
import contextlib
import sys
from functools import partial

import joined_sweeps
from harness import Campaign, Job
from joined_sweeps import MACHINE_SCRIPT, SETTINGS, Machine, Schedule
from sweep_study import Results, damage_file


class StoreSchedule(Schedule):
    """The first machine is the submitter."""

    KINDS = ("plain", "extension", "report", "plain")

    def __init__(
        self,
        campaign: Campaign,
        arguments: argparse.Namespace,
        seed: int,
        stack: contextlib.ExitStack,
    ) -> None:
        super().__init__(campaign, arguments, seed, stack)
        self.output, self.store_directory = self.directory / "results", self._disk / "store"

    def _add_first_machines(self) -> None:
        self._add_machine()
        super()._add_first_machines()

    def check_sweep(self, expected: Results) -> None:
        super().check_sweep(expected)
        if self.damages:  # A result that was damaged after its installation would need a worker.
            return
        control_directory, self.output = (
            self._machines[0].control_directory,
            self.directory / "second",
        )
        self._machines[0].set_control("trap", None)
        command = [sys.executable, str(MACHINE_SCRIPT), str(control_directory)]
        job = Job(
            self.output, command + self._list_arguments(self._machines[0]), self._campaign.timeout_s
        )
        if (exit_status := job.wait_for_exit()) != 0:
            self.defects.append(
                f"the second submitter exited with {exit_status}\n{job.read_log_tail()}"
            )
        self._compare_summaries()

    def _list_arguments(self, machine: Machine) -> list[str]:
        store, path = str(self.store_directory), self._campaign.directory / "study/sweep.toml"
        if machine is not self._machines[0]:
            return [store, "worker", store]
        options = [f"--store={store}", *["--report"] * (self._kind == "report")]
        return [
            store,
            *self._campaign.format_command(self.output, SETTINGS, options, "sweep", path)[3:],
        ]

    def _list_live_workers(self) -> list[Machine]:
        return [machine for machine in self._machines[1:] if machine.job]

    def _inject_fault(self, fault: str) -> None:
        if self._arguments.without_fencing or self._random.random() >= 0.2:
            super()._inject_fault(fault)
        else:
            self._damage_object()

    def _damage_object(self) -> None:
        """A commit survives a flipped bit, but not its deletion. An artifact has no other copy."""
        paths = [
            path
            for name in ("jobs", "private")
            for path in sorted(self.store_directory.glob(f"{name}/**/[!.]*"))
            if path.is_file() and "artifacts" not in path.parts
        ]
        if paths:
            self.counts["damaged_object"] += 1
            self.damages.append(damage_file(self._random, self._random.choice(paths)))

    def _watch_machine(self, machine: Machine, restarts_commands: bool) -> None:
        """The submitter is repeated until it succeeds, and always has a worker."""
        job, submitter, worker = machine.job, self._machines[0], self._machines[1]
        super()._watch_machine(machine, restarts_commands)
        if machine.job or not job:
            return
        if machine is submitter and job.process.returncode:
            self._timers.append((self._create_timeout(1), partial(self._start_command, submitter)))
        if (submitter.job or job.process.returncode) and not self._list_live_workers():
            self._timers.append((self._create_timeout(1), partial(self._start_command, worker)))

    def _read_summary(self, name: str) -> tuple[int, bytes] | None:
        summary = super()._read_summary(name)
        return summary and (0, summary[1])


if __name__ == "__main__":
    joined_sweeps.main(__doc__, StoreSchedule)
