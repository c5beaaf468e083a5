"""Runs tasks other than jobs to their end, and restarts those that are lost."""

from collections import deque
from collections.abc import Iterable

from orbitsplit.errors import DiskSpaceError, InputError, create_job_error
from orbitsplit.experiment.execution.executor import Executor, Task, TaskResult

POLL_INTERVAL_S = 0.1
MAX_ATTEMPT_COUNT = 5


def run_tasks(executor: Executor, tasks: Iterable[Task]) -> dict[Task, TaskResult]:
    """Run `tasks` to their end on an idle executor. A lost task restarts, unless preempted."""
    waiting = deque(tasks)
    attempt_counts = dict.fromkeys(waiting, 0)
    results: dict[Task, TaskResult] = {}
    while len(results) < len(attempt_counts):
        while waiting and executor.has_capacity(waiting[0]):
            attempt_counts[waiting[0]] += 1
            executor.start_task(waiting.popleft())
        for result in executor.wait_for_results(POLL_INTERVAL_S):
            is_lost = result.outcome == "lost" and not result.is_preempted
            if is_lost and attempt_counts[result.task] < MAX_ATTEMPT_COUNT:
                waiting.append(result.task)
            else:
                results[result.task] = result
    return results


def run_task(executor: Executor, task: Task) -> TaskResult:
    """Run one task. Raise InputError or JobError unless it completes."""
    result = run_tasks(executor, [task])[task]
    require_completion(result)
    return result


def require_completion(result: TaskResult, message_prefix: str = "") -> None:
    """Raise InputError or JobError unless the task has completed."""
    if result.outcome == "invalid_input":
        raise (DiskSpaceError if result.is_disk_full else InputError)(
            f"{message_prefix}{result.reason}"
        )
    if result.outcome != "completed":
        message = f"{message_prefix}the {result.task.kind} task failed: {result.reason}"
        raise create_job_error(message, result.is_disk_full)
