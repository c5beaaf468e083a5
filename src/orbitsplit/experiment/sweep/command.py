"""Runs every job of a sweep, and keeps `results.csv` up to date."""

import contextlib
import dataclasses
from collections.abc import Callable
from functools import partial

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.experiment.execution.capacity import MIN_STANDING_HOST_COUNT, measure_machine
from orbitsplit.experiment.job.continuation.job_snapshot import SnapshotStore
from orbitsplit.experiment.job.output_directory import (
    open_output_directory,
    remove_report,
    remove_temporary_files,
    resolve_output_path,
    write_json,
)
from orbitsplit.experiment.sweep.job_reuse import (
    copy_job,
    find_duplicates,
    locate_stored_jobs,
    rename_misnamed_jobs,
)
from orbitsplit.experiment.sweep.joining.replacement import finish_replacements
from orbitsplit.experiment.sweep.launcher import PathLike, check_process_limit, enter_executor
from orbitsplit.experiment.sweep.platform_choice import PlatformChoice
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
    list_published_checkpoints,
)
from orbitsplit.scenario import Overrides, Sweep
from orbitsplit.scenario.files import accept_absent_code
from orbitsplit.system_limits import MAX_PROCESS_COUNT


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
    job computes rounds for the others, which reach it at the address `host`.
    """
    check_process_limit(process_limit)
    directory = resolve_output_path(output_directory)
    if host is not None and not join:
        raise InputError(f"--host {host} needs --join")
    if join:
        if cluster is not None:
            raise InputError(f"--cluster {cluster} cannot be combined with --join")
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
        executor = enter_executor(stack, cluster, verify)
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
        if (directory / LEASE_DIRECTORY).exists():
            from orbitsplit.experiment.sweep.joining import exclusive_use  # It imports NumPy.

            journal = stack.enter_context(exclusive_use.exclude_joined_commands(directory, True))
            create_scheduler = partial(exclusive_use.AdoptingScheduler, journal=journal)
        has_checkpoints = bool(list_published_checkpoints(directory))
        store = SnapshotStore(record.list_stored_directories(directory) if use_snapshot else None)
        stack.callback(store.close)
        for job in jobs:
            job.attach_snapshot(store.create_job_snapshot(job.scenario))
        requested_names = [job.name for job in jobs]
        locate_stored_jobs(jobs, directory)
        originals = find_duplicates(jobs)
        process_count = MAX_PROCESS_COUNT if cluster else measure_machine().process_count
        scheduler = create_scheduler(
            executor,
            [job for job in jobs if job.name not in originals],
            cache_directory,
            is_sweep=True,
            process_limit=fit_process_limit(process_limit, process_count),
            verify=verify,
            report=report,
            progress_callback=table.update,
            has_cluster=cluster is not None,
            has_room_for_pool=process_count >= MIN_STANDING_HOST_COUNT,
        )
        require_recorded_jobs(directory, jobs)
        platform_choice = PlatformChoice(jobs, record.platform, has_checkpoints)
        pending_jobs = [job for job in jobs if job.state == "pending"]
        checks = SweepChecks(
            executor, scheduler.create_scenario_task, pending_jobs, not cluster, directory
        )
        checks.check_first_jobs()
        require_feasible_job(scheduler.jobs)
        scheduler.inspect_jobs()
        output.is_disposable = False
        remove_temporary_files(directory)
        if any(job.continuation.action != "keep" for job in jobs):
            remove_report(directory)
        has_journal = (directory / LEASE_DIRECTORY).exists()  # It knows each job by its name.
        is_renamed = not has_journal and rename_misnamed_jobs(
            jobs, requested_names, record.list_swept_inputs()
        )
        record.jobs = {job.name: JobRecord(job.settings, job.inputs) for job in jobs}
        write_json(directory / SWEEP_FILE, msgspec.to_builtins(record))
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
                progress_callback=progress_callback,
            )
        if (platform := platform_choice.select_platform(scheduler)) != record.platform:
            record.platform = platform
            write_json(directory / SWEEP_FILE, msgspec.to_builtins(record))
        scheduler.run_jobs(directory if report and not originals else None, checks)
        if duplicates := [job for job in jobs if job.name in originals]:
            executor.wait_for_repairs()
            for job in duplicates:
                copy_job(originals[job.name], job, cache_directory)
            dataclasses.replace(scheduler, jobs=duplicates).run_jobs()
            scheduler.jobs = jobs
        report_path = scheduler.write_report(directory) if report else None
    return create_sweep_result(directory, jobs, verify, report_path)
