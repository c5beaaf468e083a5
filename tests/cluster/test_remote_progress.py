"""What a worker reports of a running job neither contradicts the launcher's records nor hides an error."""

import json
import resource
import signal
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

pytest.importorskip("distributed")

from tests.experiment.interruptions import run_until_killed

from orbitsplit import load_run, read_status
from orbitsplit.backends.remote.pool_list import PoolAccess
from orbitsplit.backends.remote.remote_pools import RemotePools
from orbitsplit.backends.remote.wire import Credentials
from orbitsplit.experiment.measures import get_end_time_s
from orbitsplit.experiment.sweep.cluster import tasks
from orbitsplit.experiment.sweep.cluster.remote_job import Attempt, RemoteJob

PROGRESS_FILES = {
    "metrics.csv": b"version,time_s,is_drain\n30,90000,0\n",
    "status.json": json.dumps({"version": 30, "time_s": 90000}).encode(),
}


def save_progress(directory):
    task = SimpleNamespace(directory=directory, cache_directory=directory / ".orbitsplit-cache")
    job = RemoteJob(SimpleNamespace(task=task), None, {}, None)
    attempt = Attempt("worker")
    attempt.accept_progress(tasks.Progress("id", files=dict(PROGRESS_FILES)))
    assert job._save_progress(attempt)


def test_job_without_records_gets_the_workers_metrics(tmp_path):
    save_progress(tmp_path)
    assert (tmp_path / "metrics.csv").read_bytes() == PROGRESS_FILES["metrics.csv"]


def test_each_row_of_the_metrics_is_sent_once(tmp_path, monkeypatch):
    def receive_event(topic, content):
        progress = msgspec.msgpack.decode(content, type=tasks.Progress)
        sent.append(progress.files.get("metrics.csv", b""))
        attempt.accept_progress(progress)

    attempt, sent, session = Attempt("worker"), [], Mock()
    monkeypatch.setattr(tasks.distributed, "get_worker", lambda: Mock(log_event=receive_event))
    publisher = tasks._ProgressPublisher(session, "id", tmp_path)
    for caller, content in ((1, b"a"), (1, b"ab"), (1, b"ab"), (1, b"ac"), (2, b"acd")):
        tasks._callers[session] = caller, None
        (tmp_path / "metrics.csv").write_bytes(content)
        publisher.publish_progress(is_computed=False)
        assert attempt.metrics == content
    assert sent == [b"a", b"b", b"", b"ac", b"acd"]


def test_stored_records_keep_their_metrics_and_their_end(tmp_path):
    run_until_killed(directory := tmp_path / "run", 1500)
    run = load_run(directory)
    final_version = run.final_version
    save_progress(directory)
    status = read_status(directory)
    assert status["version"] == 30
    copy_path = directory / status["progress_directory"] / "metrics.csv"
    assert copy_path.read_bytes() == PROGRESS_FILES["metrics.csv"]
    assert run.final_version == final_version
    assert get_end_time_s(run) <= 1500


def test_failed_write_of_the_pools_report_leaves_no_part(tmp_path):
    access = PoolAccess(Credentials(b"secret"))
    pools = RemotePools({"CPU": "cpu"}, access, bytes(tmp_path / "pools.json"), 60, 0)
    network = pools.create_network(Mock(count_workers=lambda: 1), None)
    handler = signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (10, limits[1]))
    try:
        network.close()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)
    assert pools.summarize_machines()["cpu_types"] == ["cpu"]
