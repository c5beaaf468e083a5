"""Runs or previews one job. The calling process imports no PyTorch and never forks a node."""

import contextlib
import os
import tempfile
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.execution.executor import Executor, JobSize, Task
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.experiment.execution.size_prediction import predict_job_size
from orbitsplit.experiment.execution.task_runner import require_completion, run_tasks
from orbitsplit.experiment.job.continuation.fork import (
    create_fork_scenario,
    inherit_forks,
    initialize_fork,
)
from orbitsplit.experiment.job.continuation.job_snapshot import SnapshotStore
from orbitsplit.experiment.job.migration.settings import (
    apply_kept_defaults,
    read_kept_defaults,
    read_recorded_inputs,
)
from orbitsplit.experiment.job.output_directory import (
    is_run_directory,
    list_sweep_directories,
    open_output_directory,
    read_json,
    require_unlocked_sweep,
    resolve_output_path,
    share_job_files,
    write_scenario,
)
from orbitsplit.experiment.sweep.platform_choice import PlatformChoice
from orbitsplit.experiment.sweep.repetition import (
    find_repeated_run,
    has_run_factories,
    require_repeated_inputs,
)
from orbitsplit.experiment.sweep.replacement import finish_replacements
from orbitsplit.experiment.sweep.scheduled_job import ProgressCallback, ScheduledJob
from orbitsplit.experiment.sweep.scheduler import Scheduler
from orbitsplit.inference.run import Run
from orbitsplit.records.layout import LEASE_DIRECTORY, PLAN_FILE, RUN_FILE
from orbitsplit.records.locations import require_local_output
from orbitsplit.records.run import convert_version
from orbitsplit.scenario import Overrides, Scenario
from orbitsplit.scenario.exclusions import restore_ignored_keys
from orbitsplit.scenario.files import accept_absent_code
from orbitsplit.scenario.link_budget import refuse_exclusion
from orbitsplit.scenario.loading import StoredInputs, build_scenario, read_assignments
from orbitsplit.scenario.weights_origin import restore_weights_origin
from orbitsplit.system_limits import MAX_PROCESS_COUNT
from orbitsplit.user_code.task_workspace import write_plan

if TYPE_CHECKING:
    from orbitsplit.verify import Verdict

MAX_SIMULATED_S = 366 * 86400  # of `plan --simulate-s`
PathLike = str | os.PathLike[str]


@dataclass(repr=False)
class RunResult(Run):
    """An ended job's run directory, with the verdict and the report if they were produced."""

    path: Path
    verdict: "Verdict | None"
    report_path: Path | None


def run_job(
    scenario: Scenario | PathLike,
    output_directory: PathLike,
    *,
    overrides: Overrides = (),
    process_limit: int | None = None,
    resume: bool = False,
    fork: PathLike | None = None,
    at_version: int | None = None,
    use_snapshot: bool = False,
    verify: bool = True,
    report: bool = True,
    cluster: str | None = None,
    progress_callback: ProgressCallback | None = None,
) -> RunResult:
    """Run one job to its end. A job that fails is returned too: see `summary["status"]`.

    With `resume`, it continues the run in `output_directory`, or extends it to a raised stop limit.
    With `fork`, it continues a copy of that run from its version `at_version`. With `use_snapshot`,
    either runs the factories' stored files, even if the study's differ.

    Raises InputError, leaving no new directory behind, if the scenario is invalid, if
    `output_directory` has content and `resume` is false, or if the resumed run's inputs differ.
    """
    path = None if isinstance(scenario, Scenario) else Path(scenario)
    directory = resolve_output_path(require_local_output(output_directory))
    stored_inputs: dict[str, str] = {}
    if resume or fork:
        with contextlib.suppress(InputError):  # The decision to continue reports it.
            stored_inputs = read_recorded_inputs(Path(fork or directory))
    if use_snapshot and not (resume or fork):
        raise InputError("--use-snapshot needs --resume or --fork")
    repeated = None if fork else find_repeated_run(path, directory)
    with accept_absent_code(use_snapshot or repeated is not None):
        scenario = _resolve_scenario(scenario, overrides, stored_inputs.items())
    check_process_limit(process_limit)
    if resume or fork:
        stored_directory = Path(fork or directory)
        assigned_keys = {item.key for item in read_assignments(path, overrides)}
        scenario = apply_kept_defaults(
            scenario, read_kept_defaults(stored_directory), assigned_keys
        )
        scenario = restore_ignored_keys(scenario, stored_inputs)
        scenario = restore_weights_origin(scenario, [stored_inputs])
    if (fork is None) != (at_version is None):
        raise InputError("--fork RUN and --at-version K must be given together")
    source = None
    if fork is not None:
        source = Path(fork).absolute(), convert_version(at_version, "at_version")
    is_run = is_run_directory(directory)
    hint = "; use --resume to continue its run" if is_run else "; it is not a run directory"
    stored_directories = list(filter(None, [source[0] if source else repeated, directory]))
    with contextlib.ExitStack() as stack:
        use_snapshot |= repeated is not None and has_run_factories(scenario, repeated)
        store = SnapshotStore(stored_directories if use_snapshot else None)
        stack.callback(store.close)
        if source:
            scenario = create_fork_scenario(scenario, *source, store)
        if resume:
            scenario = inherit_forks(scenario, directory, has_source=source is not None)
        executor = enter_executor(stack, cluster, verify)
        for sweep_directory in {path.resolve() for path in list_sweep_directories(directory)}:
            _enter_sweep(stack, sweep_directory)
        output = stack.enter_context(
            open_output_directory(directory, lambda path: resume and is_run_directory(path), hint)
        )
        require_unlocked_sweep(directory)
        if list_sweep_directories(directory):
            stack.callback(share_job_files, directory)
        job = ScheduledJob(directory.name, scenario, directory)
        job.attach_snapshot(store.create_job_snapshot(scenario))
        if repeated:
            require_repeated_inputs(job, repeated)
        if source:
            initialize_fork(directory, scenario, job.inputs, *source, job.snapshot)
        scheduler = Scheduler(
            executor,
            [job],
            output.cache_directory,
            is_sweep=False,
            process_limit=process_limit,
            verify=verify,
            report=report,
            progress_callback=progress_callback,
            has_cluster=cluster is not None,
        )
        platform_choice = PlatformChoice([job])
        scheduler.inspect_jobs()
        platform_choice.select_platform(scheduler)
        try:
            scheduler.run_jobs()
        finally:
            output.is_disposable = job.is_refused
        has_report = report and (directory / RUN_FILE).exists()
        report_path = scheduler.write_report(directory) if has_report else None
    return RunResult(directory, job.verdict, report_path)


def _enter_sweep(stack: contextlib.ExitStack, sweep_directory: Path) -> None:
    """Keep the commands of `--join` out of the sweep of a job that runs by itself."""
    if (sweep_directory / LEASE_DIRECTORY).exists():
        from orbitsplit.experiment.sweep.joining.exclusive_use import exclude_joined_commands

        try:
            stack.enter_context(exclude_joined_commands(sweep_directory, waits_for_expiry=False))
        except OSError as error:
            raise InputError(f"cannot use the sweep {sweep_directory}: {error}") from error
    else:
        finish_replacements(sweep_directory)


def plan_job(
    scenario: Scenario | PathLike,
    *,
    overrides: Overrides = (),
    process_limit: int | None = None,
    simulate_s: float | None = None,
) -> dict[str, Any]:
    """Return the dry run of `orbitsplit plan --json`: passes, gaps, skew, bytes and memory.

    With `simulate_s`, the protocol also runs for that many simulated seconds, without training.
    """
    scenario = _resolve_scenario(scenario, overrides)
    preview = plan_scenarios({"": scenario}, process_limit, simulate_s)[0][""]
    for reason in preview.get("ground", {}).get("reasons", ()):
        refuse_exclusion(scenario, reason)
    return preview


def plan_scenarios(
    scenarios: Mapping[str, Scenario], process_limit: int | None, simulate_s: float | None = None
) -> tuple[dict[str, dict[str, Any]], dict[str, JobSize | None]]:
    """Return the dry runs and sizes by job name, computed in parallel. An error gives a non-empty name.

    An infeasible job with a name has only the key `infeasible`, with the reason.
    """
    check_process_limit(process_limit)
    if simulate_s is not None and not 0 < simulate_s <= MAX_SIMULATED_S:
        raise InputError(
            f"--simulate-s {simulate_s:g}: expected more than 0 and at most {MAX_SIMULATED_S:,}"
        )
    with (
        contextlib.closing(LocalExecutor()) as executor,
        tempfile.TemporaryDirectory(prefix="orbitsplit-plan-") as cache_directory,
        contextlib.closing(SnapshotStore()) as store,
    ):
        tasks = {}
        for index, (name, scenario) in enumerate(scenarios.items()):
            directory = Path(cache_directory, f"plan-{index}")
            directory.mkdir()
            write_scenario(directory, scenario)
            if snapshot := store.create_job_snapshot(scenario):
                write_plan(directory, snapshot.create_plan(is_start=True))
            tasks[name] = Task(
                kind="plan",
                directory=str(directory),
                cache_directory=cache_directory,
                hang_timeout_s=scenario.runtime.hang_timeout_s,
                process_limit=process_limit,
                simulated_s=simulate_s,
                size=predict_job_size(scenario),
            )
        results = run_tasks(executor, tasks.values())
        plans: dict[str, dict[str, Any]] = {}
        for name, task in tasks.items():
            if name and results[task].is_infeasible:
                plans[name] = {"infeasible": results[task].reason}
                continue
            require_completion(results[task], f"job {name}: " if name else "")
            plans[name] = read_json(Path(task.directory, PLAN_FILE), dict[str, Any])
        return plans, {name: results[task].size for name, task in tasks.items()}


def enter_executor(stack: contextlib.ExitStack, cluster: str | None, verify: bool) -> Executor:
    """Return the executor for a Dask scheduler's address, or for this machine. `stack` closes it."""
    if cluster is None:
        return stack.enter_context(contextlib.closing(LocalExecutor()))
    local = LocalExecutor()  # First, so that its fork server starts while Dask is imported.
    try:
        try:
            from orbitsplit.experiment.sweep.cluster.executor import ClusterExecutor
        except ModuleNotFoundError as error:
            raise InputError(f"--cluster {cluster} needs the `cluster` extra: {error}") from error
        executor = ClusterExecutor(cluster, verify, local)
    except BaseException:
        local.close()
        raise
    stack.push(lambda _, error, __: executor.close(isinstance(error, KeyboardInterrupt)))
    return executor


def check_process_limit(process_limit: int | None) -> None:
    if process_limit is None:
        return
    if not isinstance(process_limit, int) or not 1 <= process_limit <= MAX_PROCESS_COUNT:
        raise InputError(
            f"--processes {process_limit!r}: expected an integer from 1 to {MAX_PROCESS_COUNT}"
        )


def _resolve_scenario(
    scenario: Scenario | PathLike, overrides: Overrides, stored_inputs: StoredInputs = ()
) -> Scenario:
    if isinstance(scenario, Scenario):
        return build_scenario(scenario, read_assignments(None, overrides), stored_inputs)
    return build_scenario(Scenario(), read_assignments(Path(scenario), overrides), stored_inputs)
