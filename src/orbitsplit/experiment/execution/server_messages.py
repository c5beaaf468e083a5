"""The messages between a `LocalExecutor` and its fork server."""

import msgspec

from orbitsplit.experiment.execution.executor import Task, TaskResult


class StartTask(msgspec.Struct, tag=True):
    task: Task


class CancelTask(msgspec.Struct, tag=True):
    task: Task


class StopHosts(msgspec.Struct, tag=True):
    hosts_key: str


class PrepareReport(msgspec.Struct, tag=True):
    pass


class TaskStarted(msgspec.Struct, tag=True):
    task: Task
    pid: int


class TaskEnded(msgspec.Struct, tag=True):
    result: TaskResult
