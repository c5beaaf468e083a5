"""Runs every job of a sweep, and keeps `results.csv` up to date."""

import contextlib
import dataclasses
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.experiment.execution.capacity import MIN_STANDING_HOST_COUNT, measure_machine
from orbitsplit.experiment.job.continuation.job_snapshot import SnapshotStore
from orbitsplit.experiment.job.output_directory import (
    open_output_directory,
    remove_report,
    remove_temporary_files,
    resolve_output_path,
    write_checked_json,
)
from orbitsplit.experiment.store import open_store
from orbitsplit.experiment.sweep.job_reuse import (
    copy_job,
    find_duplicates,
    locate_stored_jobs,
    rename_misnamed_jobs,
)
from orbitsplit.experiment.sweep.launcher import PathLike, check_process_limit, enter_executor
from orbitsplit.experiment.sweep.platform_choice import PlatformChoice
from orbitsplit.experiment.sweep.replacement import finish_replacements
from orbitsplit.experiment.sweep.result_table import ResultTable
from orbitsplit.experiment.sweep.scheduled_job import ProgressCallback
from orbitsplit.experiment.sweep.scheduler import Scheduler, fit_process_limit
from orbitsplit.experiment.sweep.sweep_checks import SweepChecks, require_feasible_job
from orbitsplit.experiment.sweep.sweep_record import (
    JobRecord,
    SweepResult,
    create_sweep_result,
    has_sweep_record,
    load_jobs,
    read_sweep_record,
    require_recorded_jobs,
)
from orbitsplit.records.layout import (
    LEASE_DIRECTORY,
    RESULTS_FILE,
    SWEEP_FILE,
)
from orbitsplit.records.locations import require_local_output
from orbitsplit.records.machine import Platform
from orbitsplit.scenario import Overrides, Sweep
from orbitsplit.scenario.files import accept_absent_code
from orbitsplit.system_limits import MAX_PROCESS_COUNT

# With the value 1, `--cluster` serves a store to equal workers, and no job's data passes through Dask.
# That removes the launcher's lock and GIL from the data path. It is off because `watch` and `verify`
# do not yet see its running jobs. Turn it on for more than 16 machines (journal/served-store.md).
CLUSTER_STORE_VARIABLE = "ORBITSPLIT_CLUSTER_STORE"


def run_sweep(
    sweep: Sweep | PathLike,
    output_directory: PathLike,
    *,
    overrides: Overrides = (),
    process_limit: int | None = None,
    use_snapshot: bool = False,
    verify: bool = True,
    report: bool = True,
    cluster: str | None = None,
    join: bool = False,
    host: str | None = None,
    store: PathLike | None = None,
    instance_credentials: bool = False,
    progress_callback: ProgressCallback | None = None,
) -> SweepResult:
    """Run the jobs that `output_directory` does not yet hold. A failed or infeasible job stops no other.

    Raises InputError if a job's scenario is invalid, if no job is feasible, or if `output_directory`
    holds anything but a sweep. No new directory then stays behind.
    An earlier sweep may gain jobs or keys, and its
    incomplete jobs may change. It cannot lose a job, or change the inputs of a complete one except
    to raise a limit or target of `[stop]`, which extends that job. With `use_snapshot`, all jobs run
    the factories' files that the sweep has stored, even if the study's differ. With `join`, any
    number of equal calls, on any machines, share the jobs of `output_directory`. One that has no
    job computes rounds for the others, which reach it at the address `host`. With `store`, a URL,
    the call submits the jobs for `run_worker`, and installs their results.
    """
    check_process_limit(process_limit)
    directory = resolve_output_path(require_local_output(output_directory))
    if host is not None and not join:
        raise InputError(f"--host {host} needs --join")
    if instance_credentials and store is None:
        raise InputError("--instance-credentials needs --store")
    modes = {"--cluster": cluster is not None, "--join": join, "--store": store is not None}
    if len(options := [option for option, is_given in modes.items() if is_given]) > 1:
        raise InputError(f"{options[0]} cannot be combined with {options[1]}")
    is_local = cluster is None and store is None
    is_served = cluster is not None and os.environ.get(CLUSTER_STORE_VARIABLE) == "1"
    if join:
        from orbitsplit.experiment.sweep.joining.command import JoinedCommand

        return JoinedCommand(
            sweep,
            directory,
            overrides,
            process_limit,
            use_snapshot,
            verify,
            report,
            progress_callback,
            host,
        ).run_sweep()
    with contextlib.ExitStack() as stack:
        # The executor's processes start while the scenarios load.
        executor = enter_executor(stack, None if is_served else cluster, verify)
        record = read_sweep_record(directory)
        with accept_absent_code(use_snapshot):
            jobs = load_jobs(sweep, overrides, directory, record)
        table = ResultTable(directory / RESULTS_FILE, jobs, progress_callback)
        output = stack.enter_context(
            open_output_directory(directory, has_sweep_record, "; it is not a sweep")
        )
        cache_directory = output.cache_directory
        finish_replacements(directory)
        create_scheduler: Callable[..., Scheduler] = Scheduler
        checkpoints: dict[str, Path] = {}
        exclusion = stack.enter_context(contextlib.ExitStack())
        if has_journal := (directory / LEASE_DIRECTORY).exists():  # It knows each job by its name.
            from orbitsplit.experiment.sweep.joining import exclusive_use  # It imports NumPy.

            shared = exclusion.enter_context(exclusive_use.exclude_joined_commands(directory, True))
            create_scheduler = partial(exclusive_use.AdoptingScheduler, shared=shared)
            checkpoints = shared.unpack_checkpoint_inputs(cache_directory / "checkpoints")
        stored_directories = record.list_stored_directories(directory, checkpoints)
        snapshots = SnapshotStore(stored_directories if use_snapshot else None)
        stack.callback(snapshots.close)
        if store is not None or is_served:
            from orbitsplit.experiment.sweep.submission.submitter import Submitter

            url = os.fspath(directory / LEASE_DIRECTORY if store is None else store)
            create_scheduler = partial(
                _enter_cluster(stack, exclusion, str(cluster), directory)
                if is_served
                else Submitter,
                store=open_store(url, instance_credentials),
                snapshots=snapshots,
                stack=stack,
            )
        for job in jobs:
            job.attach_snapshot(snapshots.create_job_snapshot(job.scenario))
        requested_names = [job.name for job in jobs]
        locate_stored_jobs(jobs, directory, checkpoints)
        originals = find_duplicates(jobs)
        process_count = measure_machine().process_count if is_local else MAX_PROCESS_COUNT
        scheduler = create_scheduler(
            executor,
            [job for job in jobs if job.name not in originals],
            cache_directory,
            is_sweep=True,
            process_limit=fit_process_limit(process_limit, process_count),
            verify=verify,
            report=report,
            progress_callback=table.update,
            has_cluster=cluster is not None and not is_served,
            has_room_for_pool=process_count >= MIN_STANDING_HOST_COUNT,
        )
        require_recorded_jobs(directory, jobs)
        platform_choice = PlatformChoice(jobs, record.platform, bool(checkpoints))
        pending_jobs = [job for job in jobs if job.state == "pending"]
        checks = SweepChecks(
            executor, scheduler.create_scenario_task, pending_jobs, is_local, directory
        )
        checks.check_first_jobs()
        require_feasible_job(scheduler.jobs)
        scheduler.inspect_jobs()
        output.is_disposable = False
        remove_temporary_files(directory)
        if any(job.continuation.action != "keep" for job in jobs):
            remove_report(directory)
        is_renamed = not has_journal and rename_misnamed_jobs(
            jobs, requested_names, record.list_swept_inputs()
        )
        record.jobs = {job.name: JobRecord(job.settings, job.inputs) for job in jobs}
        write_checked_json(directory / SWEEP_FILE, msgspec.to_builtins(record))
        if is_renamed:  # The scheduler has the former names.
            stack.close()
            return run_sweep(
                sweep,
                directory,
                overrides=overrides,
                process_limit=process_limit,
                use_snapshot=use_snapshot,
                verify=verify,
                report=report,
                cluster=cluster,
                store=store,
                instance_credentials=instance_credentials,
                progress_callback=progress_callback,
            )

        def record_platform(platform: Platform | None) -> None:
            if platform != record.platform:
                record.platform = platform
                write_checked_json(directory / SWEEP_FILE, msgspec.to_builtins(record))

        stack.enter_context(table.record_interruption())
        figure_directory = directory if report and not originals else None
        if store is None and not is_served:
            record_platform(platform_choice.select_platform(scheduler))
            scheduler.run_jobs(figure_directory, checks)
        else:
            assert isinstance(scheduler, Submitter)
            scheduler.pinned_platform = platform_choice.pin_platform(record.format_version)
            scheduler.run_jobs(figure_directory)  # The workers check the remaining jobs.
            record_platform(record.platform or scheduler.log.state.platform)
            for job in (job for job in jobs if job.name in originals):
                if (original := originals[job.name]).get_status() == "failed":
                    job.state, job.summary = "ended", original.summary  # No worker would retry it.
            table.update(jobs)
        if duplicates := [job for job in jobs if job.name in originals and job.state != "ended"]:
            executor.wait_for_repairs()
            for job in duplicates:
                copy_job(originals[job.name], job, cache_directory)
            dataclasses.replace(scheduler, jobs=duplicates).run_jobs()
            scheduler.jobs = jobs
        report_path = scheduler.write_report(directory) if report else None
    return create_sweep_result(directory, jobs, verify, report_path)


def _enter_cluster(
    stack: contextlib.ExitStack, exclusion: contextlib.ExitStack, address: str, directory: Path
) -> Callable[..., Scheduler]:
    """The cluster's workers take this command's place in the log, which `exclusion` holds."""
    try:
        from orbitsplit.experiment.sweep.serving.submitter import ClusterSubmitter, open_cluster
    except ModuleNotFoundError as error:
        raise InputError(f"--cluster {address} needs the `cluster` extra: {error}") from error
    starter = stack.enter_context(open_cluster(address, directory))
    exclusion.close()
    return partial(ClusterSubmitter, starter=starter)
