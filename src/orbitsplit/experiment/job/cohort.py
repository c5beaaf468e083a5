"""Runs several jobs of a sweep in one execution of the protocol, in the calling process.

Each member has its own coordinator and an ordinary run directory. No job fails in a cohort:
it splits, and the job then meets that failure alone. See journal/cohorts.md.
"""

import contextlib
import dataclasses
import logging
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from orbitsplit.backends.cohort_world import join_worlds
from orbitsplit.backends.isolation import build_isolated_world
from orbitsplit.errors import CohortSplitError, InputError, JobError, OtherMachineError
from orbitsplit.experiment.job.coordinator import (
    JobCoordinator,
    check_stored_job,
    measure_times,
    prepare_start,
)
from orbitsplit.records.checksums import discard_final_checksums
from orbitsplit.records.machine import record_cohort_size
from orbitsplit.records.member_values import require_agreement
from orbitsplit.scenario import Scenario
from orbitsplit.simulation.world import World

_logger = logging.getLogger(__name__)


class Member(NamedTuple):
    """The arguments of `execute_job` that differ between the members."""

    load_scenario: Callable[[], Scenario]
    directory: Path
    choose_process_limit: Callable[[World], int]
    resume: bool


def execute_cohort(
    members: Sequence[Member],
    cache_directory: Path,
    hosts_directory: Path | None,
    is_on_worker: bool,
) -> list[Callable[[], dict[str, Any]]]:
    """Run the jobs to their common end, or raise CohortSplitError or another RestartError.

    Return a function for each, which writes and returns its summary, also in a child process.
    """
    started, worlds, starts, coordinators = measure_times(), [], [], []
    for index, member in enumerate(members):
        with _exclude_on_error(index, len(members)):
            worlds.append(build_isolated_world(member.load_scenario(), cache_directory))
    shared_world = join_worlds(worlds)
    # The members share the contact plan and the other caches.
    worlds = [
        dataclasses.replace(shared_world, scenario=world.scenario, learner=world.learner)
        for world in worlds
    ]
    for index, (member, world) in enumerate(zip(members, worlds, strict=True)):
        with _exclude_on_error(index, len(members)):
            discard_final_checksums(member.directory)
            process_limit = member.choose_process_limit(world)
            check_stored_job(world, member.directory, member.resume)
            starts.append(prepare_start(world, member.directory, member.resume, is_in_sweep=True))
    if any(start.divergence for _, start in starts):
        raise CohortSplitError("a member continues with a cold start")
    points = [
        (start.checkpoint.time_us, start.checkpoint.is_stop_undecided) if start.checkpoint else None
        for _, start in starts
    ]
    require_agreement(points, "their last checkpoints")
    for index, (member, world) in enumerate(zip(members, worlds, strict=True)):
        with _exclude_on_error(index, len(members)):
            record_cohort_size(member.directory, len(members))
            store, start = starts[index]
            coordinators.append(
                JobCoordinator(world, member.directory, store, start, started, True)
            )
    first, *others = coordinators
    first.add_members(shared_world, others)
    if error := first.run(process_limit, hosts_directory, None, None):
        if isinstance(error, CohortSplitError):
            raise error
        names = ", ".join(member.directory.name for member in members)
        _logger.warning("The cohort of %s has failed, so each continues alone: %s", names, error)
        raise CohortSplitError(str(error))
    return [
        partial(
            own.write_summary,
            own.close_records(None, hosts_directory),
            hosts_directory,
            is_on_worker,
        )
        for own in coordinators
    ]


@contextlib.contextmanager
def _exclude_on_error(index: int, member_count: int) -> Iterator[None]:
    try:
        yield
    except (InputError, JobError, OSError, OtherMachineError) as error:
        labels = [int(other == index) for other in range(member_count)]
        raise CohortSplitError(f"a member has failed: {error}", labels) from error
