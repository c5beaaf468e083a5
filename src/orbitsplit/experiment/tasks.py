"""The body of each kind of task. Importing this module imports the whole simulator."""

import contextlib
import importlib
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from orbitsplit.backends.build_identity import SOURCE_DIGEST
from orbitsplit.backends.forking import map_in_children
from orbitsplit.backends.isolation import build_isolated_world, runs_user_code
from orbitsplit.backends.machine_identity import describe_machine
from orbitsplit.backends.remote.agent_pool import AgentGroup
from orbitsplit.backends.remote.pool_list import POOL_ADDRESS_NAME, PoolAccess
from orbitsplit.backends.remote.pool_server import serve_pool
from orbitsplit.backends.standing_hosts import StandingSettings, run_standing_hosts
from orbitsplit.backends.workers.priority import start_core_rotation
from orbitsplit.contacts.onboard import resolve_relay_site
from orbitsplit.contacts.plan import build_contact_plan
from orbitsplit.data.datasets import load_dataset, release_large_datasets
from orbitsplit.errors import (
    ChangedJobError,
    CohortSplitError,
    InfeasibleError,
    InputError,
    JobError,
    MachineFullError,
    MachinesLostError,
    OtherMachineError,
    RestartError,
    is_caused_by_full_disk,
    names_disk_failure,
    restore_paths,
)
from orbitsplit.experiment.analysis.preview.costs import measure_job_size
from orbitsplit.experiment.analysis.preview.forecast import forecast_certain_workload
from orbitsplit.experiment.analysis.preview.job_limits import (
    check_job_disk,
    check_new_job,
    check_training_duration,
    estimate_disk_size,
    fit_job,
)
from orbitsplit.experiment.execution.capacity import (
    Resources,
    check_memory,
    choose_remote_pool,
    choose_standing_pool,
    count_standing_hosts,
)
from orbitsplit.experiment.execution.executor import (
    DiskSize,
    JobSize,
    Task,
    TaskOutcome,
    TaskResult,
    create_split,
)
from orbitsplit.experiment.execution.size_prediction import predict_job_size
from orbitsplit.experiment.job.cohort import Member, execute_cohort
from orbitsplit.experiment.job.continuation.checkpoint_copy import restore_checkpoint_copy
from orbitsplit.experiment.job.continuation.inspection import inspect_job
from orbitsplit.experiment.job.continuation.stored_job import list_record_paths
from orbitsplit.experiment.job.coordinator import execute_job
from orbitsplit.experiment.job.live_verification import VerdictRequest, can_be_long, follow_job
from orbitsplit.experiment.job.output_directory import write_json
from orbitsplit.experiment.job.saved_verdict import save_verdict
from orbitsplit.experiment.sweep.remote_result import install_result
from orbitsplit.fleet.relays import build_relays
from orbitsplit.learning import kernels
from orbitsplit.learning.memory import release_free_memory
from orbitsplit.records.directory_guard import DirectoryGuard
from orbitsplit.records.file_digests import hash_input, list_link_targets
from orbitsplit.records.layout import PLAN_FILE
from orbitsplit.records.machine import record_machine
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.files import list_data_files, list_factories
from orbitsplit.scenario.loading import read_task_scenario
from orbitsplit.simulation.world import World
from orbitsplit.user_code.input_check import check_reads, check_task_inputs
from orbitsplit.user_code.sources import Sources
from orbitsplit.user_code.task_workspace import enter_workspace, read_plan
from orbitsplit.user_code.workspace import TRAVERSAL_NOTE

MAX_REASON_LENGTH = 4000
FIGURE_LIST_FILE = "figures.json"
# By kind of task: what each one would otherwise import. NumPy imports its own on first use.
PRELOADED_MODULES = {
    "check": ("numpy.ma",),
    "job": ("numpy.ma",),
    "verify": ("orbitsplit.verify", "numpy.strings"),
}


def preload_inputs(task: Task, machine: Resources) -> TaskResult | None:
    """Load the data set, and PyTorch if the model needs it, so that forked tasks share them.

    Return a refusal instead if the scenario alone shows that the task cannot fit the memory.
    """
    for name in PRELOADED_MODULES.get(task.kind, ()):
        importlib.import_module(name)
    if task.kind == "report":  # It is a command's last task, and reads no data set.
        release_large_datasets()
        release_free_memory()
    if task.kind not in ("inputs", "check", "plan", "job", "pool"):
        return None
    with contextlib.suppress(Exception):  # The task itself raises the error again.
        scenario = _load_task_scenario(task)
        try:  # A spread job's nodes are on the cluster's machines.
            is_built_only = task.kind != "job" or bool(task.encoded_agents)
            check_memory(task.size or predict_job_size(scenario), machine, is_built_only)
        except InputError as error:
            return _convert_error(task, error, "invalid_input")
        if scenario.data.root_path:
            hash_input(Path(scenario.data.root_path))
        if not scenario.data.factory:  # No process that jobs share runs the user's code.
            _ = load_dataset(scenario).channels_last_train_images  # Each worker would copy them.
        if _may_import_torch(scenario):
            importlib.import_module("orbitsplit.learning.models.torch_checks")
    return None


def _may_import_torch(scenario: Scenario) -> bool:
    """That import takes seconds, and each job's check, coordinator and verification would repeat it."""
    if scenario.model.factory or scenario.data.factory or not kernels.is_available():
        return True
    sources = map(Sources, list_factories(scenario).values())
    return any("torch" in each.list_imported_names() for each in sources)


def preload_report() -> None:
    """Import Matplotlib while the last job runs, so that the report need not wait for that."""
    with contextlib.suppress(Exception):  # The report raises the error again.
        from orbitsplit.experiment.analysis.report.charts import load_renderers
        from orbitsplit.experiment.analysis.report.page import load_template

        load_template()
        load_renderers()


def run_hosts(task: Task, machine: Resources, directory: Path) -> None:
    """Run the standing hosts of `task`, and of every other job with its `hosts_key`."""
    if task.size is None:
        raise JobError(f"the job in {task.directory} has a hosts_key, but no size")
    # On processes of its own, the job reports it.
    with contextlib.suppress(InputError, JobError, RestartError):
        with enter_workspace(Path(task.directory)), check_reads():
            scenario = _load_checked_scenario(task)
            # A job with `data.factory` has workers of its own, which inherit its data set.
            dataset = None if scenario.data.factory else load_dataset(scenario)
        host_count, pool_size = (
            count_standing_hosts(task, machine),
            choose_standing_pool(task, machine),
        )
        has_network = bool(task.encoded_pool_access)
        run_standing_hosts(StandingSettings(directory, host_count, pool_size, has_network), dataset)


def execute_task(task: Task, machine: Resources, hosts_directory: Path | None) -> TaskResult:
    """Run `task` in this process, and convert an expected exception into a result."""
    run = _execute_cohort_task if task.members else _execute_single_task

    def run_guarded() -> TaskResult:
        members = task.list_members() if task.kind == "job" else ()
        _guards = [DirectoryGuard(Path(member.directory)) for member in members]
        return run(task, machine, hosts_directory)

    return _convert_errors(task, run_guarded)


def _execute_single_task(
    task: Task, machine: Resources, hosts_directory: Path | None
) -> TaskResult:
    with _follow_task(task) as request_verdict:
        with _enter_task_workspace(task, hosts_directory):
            result = _dispatch_task(task, machine, hosts_directory)
        # Only now, because the end of the workspace adds to the job's records.
        return _add_verdict(result, request_verdict())


def _execute_cohort_task(
    task: Task, machine: Resources, hosts_directory: Path | None
) -> TaskResult:
    """No member has a factory, so none needs a workspace."""
    _check_source_digest(task)
    # The fork server has set the number of standing hosts.
    tasks = [replace(member, process_limit=task.process_limit) for member in task.members]
    members = [
        Member(
            partial(_open_job, own),
            Path(own.directory).absolute(),
            partial(_choose_process_limit, own, machine),
            own.resume,
        )
        for own in tasks
    ]
    cache_directory, is_on_worker = Path(task.cache_directory), bool(task.source_digest)
    with contextlib.ExitStack() as stack:
        requests = [stack.enter_context(_follow_task(member)) for member in task.members]
        try:
            finishers = execute_cohort(members, cache_directory, hosts_directory, is_on_worker)
        except CohortSplitError as error:
            return create_split(task, create_failure(task, str(error)).reason, error.labels)

        def finish_member(index: int) -> TaskResult:
            member = task.members[index]
            return _convert_errors(member, lambda: _describe_summary(member, finishers[index]()))

        results = map_in_children(finish_member, range(len(members)), len(members))
        verdicts = [
            request() if result.outcome == "completed" else lambda: False
            for result, request in zip(results, requests, strict=True)
        ]
        results = list(map(_add_verdict, results, verdicts))
    return TaskResult(task=task, outcome="completed", members=tuple(results))


def _follow_task(task: Task) -> contextlib.AbstractContextManager[VerdictRequest]:
    is_followed = task.is_verified and can_be_long(_load_task_scenario(task))
    return follow_job(Path(task.directory), is_followed)


def _add_verdict(result: TaskResult, await_verdict: Callable[[], bool]) -> TaskResult:
    return replace(result, has_current_verdict=True) if await_verdict() else result


def _convert_errors(task: Task, run: Callable[[], TaskResult]) -> TaskResult:
    try:
        return run()
    except InputError as error:
        return _convert_error(task, error, "invalid_input")
    except OtherMachineError as error:
        return TaskResult(task=task, outcome="lost", reason=str(error), is_declined=True)
    except MachinesLostError as error:
        failure = create_failure(task, str(error), "lost")
        return msgspec.structs.replace(failure, lost_machine_count=error.machine_count)
    except MachineFullError as error:
        failure = create_failure(task, str(error), "lost")
        return msgspec.structs.replace(failure, full_machine=error.machine)
    except RestartError as error:
        return create_failure(task, str(error), "lost")
    except JobError as error:
        return _convert_error(task, error)
    except OSError as error:
        failure = _convert_error(task, error)
        return msgspec.structs.replace(failure, is_system_error=True, error_number=error.errno)


def _convert_error(task: Task, error: Exception, outcome: TaskOutcome = "failed") -> TaskResult:
    failure = create_failure(task, str(error), "lost" if TRAVERSAL_NOTE in str(error) else outcome)
    return msgspec.structs.replace(
        failure,
        is_disk_full=is_caused_by_full_disk(error),
        is_system_error=task.kind == "job" and names_disk_failure(str(error)),
        is_job_changed=isinstance(error, ChangedJobError),
        is_infeasible=isinstance(error, InfeasibleError),
    )


def create_failure(task: Task, reason: str, outcome: TaskOutcome = "failed") -> TaskResult:
    reason = restore_paths(reason)[:MAX_REASON_LENGTH].encode(errors="backslashreplace").decode()
    return TaskResult(task=task, outcome=outcome, reason=reason)


def _dispatch_task(task: Task, machine: Resources, hosts_directory: Path | None) -> TaskResult:
    _check_source_digest(task)
    directory = Path(task.directory)
    size = report_path = inspection = None
    disk_size, has_verdict = DiskSize(), False
    # Jobs do not need the checker or Matplotlib, so only their own tasks import them.
    match task.kind:
        case "contacts":
            scenario = resolve_relay_site(_load_task_scenario(task))
            build_contact_plan(scenario, build_relays(scenario), Path(task.cache_directory))
        case "check":
            world = build_isolated_world(_load_checked_scenario(task), Path(task.cache_directory))
            check_training_duration(world)
            if not (task.resume or task.stored_directory):
                check_new_job(world)
            workload = forecast_certain_workload(world)
            size = measure_job_size(world, workload)
            disk_size = estimate_disk_size(world, size, workload)
            if task.stored_directory:
                check_job_disk(world, workload, Path(task.stored_directory), is_resumed=True)
                inspection = inspect_job(world, Path(task.stored_directory))
        case "plan":
            from orbitsplit.experiment.analysis.preview.job import preview_scenario

            scenario, cache_directory = _load_task_scenario(task), Path(task.cache_directory)
            preview = preview_scenario(
                scenario, task.process_limit, machine, task.simulated_s, cache_directory
            )
            size = msgspec.convert(preview["costs"].pop("job_size"), JobSize)
            write_json(directory / PLAN_FILE, preview)
        case "job":
            return _describe_summary(task, _execute_job_task(task, machine, hosts_directory))
        case "verify":
            start_core_rotation()
            save_verdict(directory)
        case "pool":
            _serve_pool_task(task, machine)
        case "unpack":
            has_verdict = install_result(directory)
        case "figures":
            from orbitsplit.experiment.analysis.report import save_sweep_figures

            save_sweep_figures(directory, Path(task.cache_directory, FIGURE_LIST_FILE))
        case "report":
            from orbitsplit.experiment.analysis.report import write_report

            list_path = Path(task.cache_directory, FIGURE_LIST_FILE)
            report_path = str(
                write_report(
                    directory,
                    has_current_verdicts=task.has_current_verdicts,
                    figure_list_path=list_path if task.has_current_figures else None,
                    draft_directory=Path(task.draft_directory) if task.draft_directory else None,
                )
            )
    return TaskResult(
        task=task,
        outcome="completed",
        size=size,
        disk_size=disk_size,
        inspection=inspection,
        report_path=report_path,
        has_current_verdict=has_verdict,
    )


def _check_source_digest(task: Task) -> None:
    if task.source_digest not in ("", SOURCE_DIGEST):
        raise JobError("its worker runs another version of orbitsplit than the launcher")


def _describe_summary(task: Task, summary: dict[str, Any]) -> TaskResult:
    """Return the result of a job that has written `summary`."""
    result, reason = TaskResult(task=task, outcome="completed"), summary.get("reason") or ""
    if summary.get("is_disk_full"):
        return replace(result, reason=reason, is_disk_full=True)
    if names_disk_failure(reason):
        return replace(result, reason=reason, is_system_error=True)
    return result


def _load_task_scenario(task: Task) -> Scenario:
    return read_task_scenario(Path(task.directory))


def _load_checked_scenario(task: Task) -> Scenario:
    check_task_inputs(scenario := _load_task_scenario(task), Path(task.directory))
    return scenario


def _enter_task_workspace(
    task: Task, hosts_directory: Path | None
) -> contextlib.AbstractContextManager[None]:
    def list_own_paths() -> Iterator[Path]:
        for path in list_data_files(_load_task_scenario(task)).values():
            yield from (path, *list_link_targets(path))
        yield from filter(None, [Path(task.cache_directory), hosts_directory])
        if task.encoded_pool_access:
            yield from _read_pool_access(task).credentials.list_files()
        if task.encoded_agents:
            yield from _read_agents(task).credentials.list_files()
        for directory in map(Path, filter(None, [task.directory, task.stored_directory])):
            yield from list_record_paths(directory)

    if task.kind not in ("check", "plan", "job", "pool", "verify"):
        return contextlib.nullcontext()
    keeps_files = task.kind in ("job", "pool")
    return enter_workspace(Path(task.directory), list_own_paths(), keeps_files)


def _read_agents(task: Task) -> AgentGroup:
    return msgspec.msgpack.decode(task.encoded_agents, type=AgentGroup)


def _read_pool_access(task: Task) -> PoolAccess:
    return msgspec.msgpack.decode(task.encoded_pool_access, type=PoolAccess)


def _serve_pool_task(task: Task, machine: Resources) -> None:
    world = build_isolated_world(_load_checked_scenario(task), Path(task.cache_directory))
    plan = read_plan(Path(task.directory))
    if runs_user_code(world) and plan and not plan.destination:
        raise JobError("the job runs the user's code, whose artifacts this pool cannot deliver")
    size = choose_remote_pool(task.size or measure_job_size(world), task, machine)
    serve_pool(world, size, _read_pool_access(task), Path(task.directory, POOL_ADDRESS_NAME))


def _choose_process_limit(task: Task, machine: Resources, world: World) -> int:
    # The sweep's check may have built another job's model, and reserved no pool for this one.
    if task.has_standing_pool and runs_user_code(world):
        raise RestartError("its factories' code cannot run on hosts that other jobs share")
    identity = describe_machine(world)
    if task.required_machine and not task.required_machine.matches_identity(identity):
        raise OtherMachineError(f"its worker has {identity}, not {task.required_machine}")
    process_limit = fit_job(world, task, machine)
    record_machine(Path(task.directory), identity, task.expected_platform)
    return process_limit


def _open_job(task: Task) -> Scenario:
    if task.resume:
        restore_checkpoint_copy(Path(task.directory))
    return _load_checked_scenario(task)


def _execute_job_task(
    task: Task, machine: Resources, hosts_directory: Path | None
) -> dict[str, Any]:
    return execute_job(
        _open_job(task),
        Path(task.directory),
        choose_process_limit=partial(_choose_process_limit, task, machine),
        resume=task.resume,
        is_in_sweep=task.is_in_sweep,
        is_on_worker=bool(task.source_digest),
        hosts_directory=hosts_directory,
        agents=_read_agents(task) if task.encoded_agents else None,
        pool_access=_read_pool_access(task) if task.encoded_pool_access else None,
        cache_directory=Path(task.cache_directory),
    )
