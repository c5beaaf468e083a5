"""The wait for a cluster's workers, on a virtual clock."""

import contextlib
from unittest.mock import Mock

import pytest

pytest.importorskip("distributed")

from orbitsplit.errors import JobError
from orbitsplit.experiment.sweep import launcher
from orbitsplit.experiment.sweep.cluster import executor, matching, workers


def test_silent_worker_delays_a_command_only_once_and_briefly(monkeypatch):
    sleeps_s = [100.0]
    monkeypatch.setattr(
        workers, "time", Mock(monotonic=lambda: sum(sleeps_s), sleep=sleeps_s.append)
    )
    monkeypatch.setattr(
        workers, "_read_probe", Mock(return_value=Mock(attempts=[], former_entries=[]))
    )
    client = Mock(list_workers=lambda: ["alive", "silent"], get_metadata=lambda *_: {})
    client.submit = lambda *_, **options: Mock(done=lambda: options["workers"] == ["alive"])
    table = workers.WorkerTable(client)
    for _ in range(3):
        assert table.wait_for_workers() == ["alive"]
    assert sum(sleeps_s) - 100 == pytest.approx(workers.LATE_TIMEOUT_S, abs=0.2)


@pytest.mark.parametrize(("delay_s", "expected"), [(10, ["a-2", "b-2"]), (1000, ["a-2"])])
def test_worker_that_returns_waits_briefly_for_the_other_lost_ones(monkeypatch, delay_s, expected):
    def read_probe(client, worker, probe):
        return Mock(attempts=[], former_entries=[], location=worker[0])

    sleeps_s = [100.0]
    monkeypatch.setattr(
        workers, "time", Mock(monotonic=lambda: sum(sleeps_s), sleep=sleeps_s.append)
    )
    monkeypatch.setattr(workers, "_read_probe", read_probe)
    client = Mock(list_workers=lambda: ["a-1", "b-1"], get_metadata=lambda *_: {})
    table = workers.WorkerTable(client)
    assert table.wait_for_workers() == ["a-1", "b-1"]
    client.list_workers = lambda: ["a-2", "b-2"][: 1 + (sum(sleeps_s) > 100 + delay_s)]
    assert table.wait_for_workers() == expected
    assert sum(sleeps_s) - 100 == pytest.approx(min(delay_s, workers.RETURN_TIMEOUT_S), abs=0.5)


def test_worker_with_a_full_disk_is_probed_again(monkeypatch):
    clock = Mock(monotonic=Mock(return_value=100.0))
    monkeypatch.setattr(workers, "time", clock)
    monkeypatch.setattr(
        workers, "_read_probe", Mock(return_value=Mock(attempts=[], former_entries=[]))
    )
    probes = [Mock(status="error", exception=lambda: workers.ScratchError("full")), Mock()]
    client = Mock(list_workers=lambda: ["full"], get_metadata=lambda *_: {})
    client.submit.side_effect = probes
    table = workers.WorkerTable(client)
    for expected in ([], ["full"]):
        for _ in range(3):
            table.update_workers(0)
        assert table.list_timely_workers() == expected
        clock.monotonic.return_value += workers.EXCLUSION_TIME_S


@pytest.fixture
def table(monkeypatch):
    """Worker "a" has answered. Any other does so 10 s after the start."""
    sleeps_s = [100.0]
    clock = Mock(monotonic=lambda: sum(sleeps_s), sleep=sleeps_s.append)
    for module in (workers, matching):
        monkeypatch.setattr(module, "time", clock, raising=False)
    monkeypatch.setattr(workers, "_read_probe", lambda *_: Mock(attempts=[], former_entries=[]))
    client = Mock(list_workers=lambda: ["a"], get_metadata=lambda *_: {})
    client.submit = lambda *_, workers: Mock(
        done=lambda: workers == ["a"] or (workers != ["silent"] and sum(sleeps_s) > 110)
    )
    (table := workers.WorkerTable(client)).wait_for_workers()
    return table


def set_workers(table, names):
    table._client.list_workers = lambda: names
    for _ in range(2):
        table.update_workers(0)


@pytest.mark.parametrize(("name", "expected"), [("b", ["b"]), ("silent", ["a"])])
def test_worker_that_is_starting_gets_a_job_that_all_others_refuse(table, tmp_path, name, expected):
    matcher, task = matching.WorkerMatcher(table), Mock(directory=str(tmp_path))
    set_workers(table, ["a", name])
    assert matcher.has_alternative(task, "a")
    matcher.record_refusal(task, "a", is_mismatch=False)
    matcher.wait_for_alternative(task)
    assert matcher.match_workers(task)[0] == expected
    assert not matcher.has_alternative(task, expected[0])


def test_worker_in_a_restart_loop_delays_a_refusal_only_briefly(table, tmp_path):
    def list_workers():
        now_s = workers.time.monotonic()
        assert now_s < 200
        return ["a", f"silent-{now_s}"]

    matcher, task = matching.WorkerMatcher(table), Mock(directory=str(tmp_path))
    table._client.list_workers = list_workers
    table.update_workers(0)
    matcher.record_refusal(task, "a", is_mismatch=False)
    matcher.wait_for_alternative(task)
    assert not matcher.has_alternative(task, "a")


def test_job_that_its_last_worker_has_lost_waits_for_one_that_restarts(table, tmp_path):
    matcher, task = matching.WorkerMatcher(table), Mock(directory=str(tmp_path))
    workers.time.sleep(20)
    for names in (["a", "b"], ["a"]):
        set_workers(table, names)
    matcher.record_loss(task, "a")
    table._client.list_workers = lambda: ["a", "c"][: 1 + (workers.time.monotonic() > 125)]
    matcher.wait_for_alternative(task)
    assert matcher.match_workers(task)[0] == ["c"]


def test_worker_that_restarts_at_its_address_gets_its_lost_job_again(table, tmp_path):
    matcher, task = matching.WorkerMatcher(table), Mock(directory=str(tmp_path))
    workers.time.sleep(20)
    set_workers(table, ["a", "b"])
    matcher.record_loss(task, "a")
    assert matcher.match_workers(task)[0] == ["b"]
    set_workers(table, ["b"])
    set_workers(table, ["a", "b"])
    assert matcher.match_workers(task)[0] == ["a", "b"]


@pytest.mark.parametrize("names", [("a", "a", "a"), ("a", "a-2", "a-3")])
def test_job_avoids_a_machine_that_has_lost_it_twice(table, tmp_path, monkeypatch, names):
    def read_probe(client, worker, probe):
        return Mock(attempts=[], former_entries=[], location=worker[0])

    monkeypatch.setattr(workers, "_read_probe", read_probe)
    matcher, task = matching.WorkerMatcher(table), Mock(directory=str(tmp_path))
    workers.time.sleep(20)
    for name, is_candidate in zip(names, (True, True, False), strict=True):
        set_workers(table, ["b"])
        set_workers(table, [name, "b"])
        assert (name in matcher.match_workers(task)[0]) == is_candidate
        matcher.record_loss(task, name)


def test_only_an_unexpected_error_of_a_clean_up_is_raised(table):
    def start_failing_call(error):
        future = Mock(status="error", result=Mock(side_effect=error))
        table._client.fetch_result = lambda future, _: future.result()
        table._client.submit = lambda *_, **__: future
        table.start_call("a", print)

    for error in (OSError(), workers.ScratchError()):
        start_failing_call(error)
    table.finish_calls()
    for error in (TypeError("unexpected"), OSError()):
        start_failing_call(error)
    with pytest.raises(TypeError, match="unexpected"):
        table.finish_calls()


@pytest.mark.parametrize("error_type", [KeyboardInterrupt, JobError])
def test_only_an_interrupted_command_abandons_its_repairs(monkeypatch, error_type):
    for module, name in (
        (launcher, "LocalExecutor"),
        (executor, "SchedulerConnection"),
        (executor, "WorkerTable"),
    ):
        monkeypatch.setattr(module, name, Mock(return_value=Mock(listed_attempts=[])))
    with pytest.raises(error_type), contextlib.ExitStack() as stack:
        launcher.enter_executor(stack, "address", True).wait_for_repairs = wait = Mock()
        raise error_type
    assert wait.called == (error_type is JobError)


def test_starting_worker_that_has_lost_the_job_is_no_alternative(table, tmp_path):
    """No job waits for it, so the refusals of the other worker would never end."""
    matcher, task = matching.WorkerMatcher(table), Mock(directory=str(tmp_path))
    workers.time.sleep(20)
    for names in (["a", "b"], ["a"]):
        set_workers(table, names)
    matcher.record_loss(task, "b")
    assert not matcher.has_alternative(task, "a")
