"""Retry limits and input checks, with an executor whose outcomes are scripted."""

import json
from pathlib import Path

import pytest

from orbitsplit import InputError, load_scenario
from orbitsplit.experiment.execution.executor import TaskResult
from orbitsplit.experiment.execution.task_runner import MAX_ATTEMPT_COUNT
from orbitsplit.experiment.job.inputs import describe_inputs, require_same_inputs
from orbitsplit.experiment.sweep.result_table import format_row
from orbitsplit.experiment.sweep.retries import MAX_MACHINE_ATTEMPT_COUNT
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.scheduler import Scheduler
from orbitsplit.records.machine import Platform


class ScriptedExecutor:
    def __init__(self, execute_task):
        self.tasks = []
        self._execute_task = execute_task
        self._results = []

    def select_platform(self, task):
        return Platform()

    def has_capacity(self, task):
        return True

    def start_task(self, task):
        self.tasks.append(task)
        outcome = self._execute_task(task, Path(task.directory), len(self.tasks))
        self._results.append(
            TaskResult(
                task=task,
                outcome=outcome.removeprefix("machine "),
                reason="scripted",
                is_machine_lost=outcome == "machine lost",
            )
        )

    def wait_for_results(self, timeout_s):
        results, self._results = self._results, []
        return results


def run_scripted_job(directory, is_sweep, execute_task):
    job = ScheduledJob("job", load_scenario(), directory)
    executor = ScriptedExecutor(execute_task)
    Scheduler(executor, [job], directory, is_sweep, process_limit=None, verify=True).run_jobs()
    return job, executor.tasks


@pytest.mark.parametrize("is_sweep", [False, True])
def test_job_that_is_always_lost_fails(tmp_path, is_sweep):
    job, tasks = run_scripted_job(tmp_path, is_sweep, lambda *_: "lost")
    assert len(tasks) == MAX_ATTEMPT_COUNT
    assert json.loads((tmp_path / "summary.json").read_text())["status"] == "failed"
    assert "scripted" in job.summary["reason"]


@pytest.mark.parametrize(
    ("is_sweep", "expected_count"), [(False, MAX_MACHINE_ATTEMPT_COUNT), (True, MAX_ATTEMPT_COUNT)]
)
def test_only_a_single_job_outlasts_many_lost_machines(tmp_path, is_sweep, expected_count):
    job, tasks = run_scripted_job(tmp_path, is_sweep, lambda *_: "machine lost")
    assert len(tasks) == expected_count
    assert job.summary["reason"].startswith(f"{expected_count} attempts")


def test_attempts_that_commit_a_version_do_not_count(tmp_path):
    def execute_task(task, directory, task_count):
        if task_count <= 2 * MAX_ATTEMPT_COUNT:
            (directory / "run.json").write_text("{}")
            (directory / "versions").mkdir(exist_ok=True)
            (directory / "versions" / f"{task_count:06d}.json").write_text("{}")
        return "lost"

    _, tasks = run_scripted_job(tmp_path, False, execute_task)
    resume_flags = [task.resume for task in tasks if task.kind == "job"]
    assert resume_flags == [False] + [True] * (3 * MAX_ATTEMPT_COUNT - 1)


def test_sweep_row_never_holds_a_result_with_unplanned_faults(tmp_path):
    def execute_task(task, directory, task_count):
        assert not (directory / "summary.json").exists()
        summary = {"status": "finished", "target_version": 7, "unplanned_faults": [{"pid": 1}]}
        (directory / "summary.json").write_text(json.dumps(summary))
        return "completed"

    job, _ = run_scripted_job(tmp_path, True, execute_task)
    assert format_row(job)["status"] == "failed"
    assert "target_version" not in format_row(job)


def test_failed_verification_is_not_a_pass(tmp_path):
    def execute_task(task, directory, task_count):
        if task.kind == "verify":
            return "failed"
        (directory / "run.json").write_text("{}")
        (directory / "summary.json").write_text('{"status": "finished"}')
        return "completed"

    job, _ = run_scripted_job(tmp_path, False, execute_task)
    assert not job.verdict.passed


def test_changed_input_file_is_refused(tmp_path):
    path = tmp_path / "moves.csv"
    path.write_text("time_s,sensor,relay\n10,0,1\n")
    scenario = load_scenario(None, {"mobility.trace_path": str(path)})
    recorded = describe_inputs(scenario)
    require_same_inputs(recorded, describe_inputs(scenario), "run")
    path.write_text("time_s,sensor,relay\n100,0,1\n")
    with pytest.raises(InputError, match=r"mobility.trace_path = .*moves.csv. has changed"):
        require_same_inputs(recorded, describe_inputs(scenario), "run")


def test_job_runs_again_if_an_input_was_changed_and_restored_meanwhile(tmp_path):
    path = tmp_path / "moves.csv"
    path.write_text("time_s,sensor,relay\n10,0,1\n")

    def execute_task(task, directory, task_count):
        if task_count == 1:
            (tmp_path / "copy.csv").write_text(path.read_text())
            (tmp_path / "copy.csv").replace(path)
        (directory / "summary.json").write_text(
            f'{{"status": "finished", "attempt": {task_count}}}'
        )
        return "completed"

    scenario = load_scenario(None, {"mobility.trace_path": str(path)})
    job = ScheduledJob("job", scenario, tmp_path / "job")
    Scheduler(ScriptedExecutor(execute_task), [job], tmp_path, True, None, verify=False).run_jobs()
    assert job.summary["attempt"] == 2


class SerialExecutor(ScriptedExecutor):
    """Runs one job at a time, and any number of other tasks."""

    def has_capacity(self, task):
        return task.kind != "job" or not self._results

    def prepare_report(self):
        pass


def create_grid_jobs(directory):
    return [
        ScheduledJob(name, load_scenario(None, settings), directory / name, settings)
        for cut in (1, 2)
        for seed in (1, 2, 3)
        for name, settings in [(f"{cut}-{seed}", {"model.cut": cut, "seed": seed})]
    ]


def test_each_setting_starts_once_and_then_the_costliest_first(tmp_path):
    def execute_task(task, directory, task_count):
        summary = {"status": "finished", "cpu_time_s": int(directory.name[0])}
        (directory / "summary.json").write_text(json.dumps(summary))
        return "completed"

    executor = SerialExecutor(execute_task)
    Scheduler(executor, create_grid_jobs(tmp_path), tmp_path, True, None, verify=False).run_jobs()
    names = [Path(task.directory).name for task in executor.tasks]
    assert names == ["1-1", "2-1", "2-2", "2-3", "1-2", "1-3"]


@pytest.mark.parametrize("figures_outcome", ["completed", "lost"])
def test_figures_start_after_the_last_summary_and_beside_its_verification(
    tmp_path, figures_outcome
):
    jobs = create_grid_jobs(tmp_path)

    def execute_task(task, directory, task_count):
        if task.kind == "job":
            (directory / "run.json").write_text("{}")
            (directory / "summary.json").write_text('{"status": "finished"}')
        if task.kind == "figures":
            assert [job.state for job in jobs] == ["ended"] * 5 + ["verifying"]
        return {"figures": figures_outcome, "verify": "failed"}.get(task.kind, "completed")

    executor = SerialExecutor(execute_task)
    scheduler = Scheduler(executor, jobs, tmp_path, True, None, verify=True, report=True)
    scheduler.run_jobs(tmp_path)
    scheduler.write_report(tmp_path)
    assert [task.kind for task in executor.tasks[-3:]] == ["verify", "figures", "report"]
    assert executor.tasks[-1].has_current_figures == (figures_outcome == "completed")
