"""What reaches a standing host without a frame or a wake-up of its own."""

import contextlib
from collections import Counter

import pytest
from benchmarks.campaigns.harness import export_history
from tests.cluster.loopback import wait_until
from tests.experiment.test_standing_crashes import (
    HOST_COUNT,
    append_record,
    load_scenario,
    read_records,
    run_shared_job,
)

import orbitsplit
from orbitsplit.backends.exchanges import Exchanges
from orbitsplit.backends.forking import fork_child, kill_child
from orbitsplit.backends.frames import EnvelopeBatch
from orbitsplit.backends.host_runner import HostRunner
from orbitsplit.backends.hosted_job import HostedJob
from orbitsplit.backends.peers import Peers
from orbitsplit.backends.socket_directory import SocketDirectory
from orbitsplit.backends.standing_hosts import StandingSettings, run_standing_hosts
from orbitsplit.backends.workers.frames import RoundResult
from orbitsplit.backends.workers.sizing import PoolSize
from orbitsplit.data.datasets import load_dataset
from orbitsplit.protocol.training.steps import ScheduledRound
from orbitsplit.simulation.host import Host

FAULTS = {
    "none": "",
    "relays": '{kind="crash", targets=["relays"], count=2, at_s=495, every_s=250, duration_s=20}',
    "sensors": '{kind="crash", targets=["sensors"], count=20, at_s=495, every_s=485, duration_s=60}',
    "pause": '{kind="pause", targets=["relays"], count=3, at_s=495, every_s=485, duration_s=30}',
    "aggregator": '{kind="crash", targets=["aggregator"], trigger="training_started", at_s=400, '
    "duration_s=100}",
}


def compare_with_one_process(scenario, tmp_path, monkeypatch):
    """Run `scenario` on standing hosts that inherit `monkeypatch`, and then without it."""
    with contextlib.closing(SocketDirectory()) as sockets:
        settings = StandingSettings(sockets.path, HOST_COUNT, PoolSize(2, False))
        dataset = load_dataset(scenario)
        pid, stream = fork_child(lambda _: run_standing_hosts(settings, dataset))
        try:
            summary = run_shared_job(scenario, tmp_path / "shared", sockets.path)
        finally:
            kill_child(pid)
            stream.close()
    monkeypatch.undo()
    assert summary["status"] == "finished", summary["reason"]
    expected = orbitsplit.run_job(scenario, tmp_path / "alone", process_limit=1, report=False)
    assert summary["final_digest"] == expected.summary["final_digest"]
    assert export_history(tmp_path / "shared") == export_history(tmp_path / "alone")


def test_small_messages_need_no_frame_between_hosts(tmp_path, monkeypatch):
    send_frame, add_envelopes = Peers.send_frame, Host.add_envelopes

    def record_envelopes(name, envelopes):
        append_record(tmp_path / name, types=[type(item.message).__name__ for item in envelopes])

    def record_send(peers, host, frame):
        if isinstance(frame, EnvelopeBatch):
            record_envelopes("direct", frame.envelopes)
        send_frame(peers, host, frame)

    def record_arrival(host, envelopes):
        record_envelopes("all", envelopes)
        add_envelopes(host, envelopes)

    monkeypatch.setattr(Peers, "send_frame", record_send)
    monkeypatch.setattr(Host, "add_envelopes", record_arrival)
    compare_with_one_process(load_scenario(), tmp_path, monkeypatch)
    direct, received = (
        Counter(name for record in read_records(tmp_path / path) for name in record.types)
        for path in ("direct", "all")
    )
    assert direct["VersionPart"] == received["VersionPart"] > 20
    assert direct["DownloadRequest"] == 0 < received["DownloadRequest"]
    assert direct["Packet"] < received["Packet"] / 2


@pytest.mark.parametrize("fault", FAULTS)
def test_round_is_computed_before_the_reply_and_stored_after_it(tmp_path, monkeypatch, fault):
    """The sensors answer a predicted round only when its relay has the result."""
    start_exchange, answer_batch = Exchanges._start_exchange, Exchanges._answer_batch
    handle_frame, serve_requests = HostedJob._handle_frame, HostedJob.serve_requests
    accept_result = HostRunner.accept_result

    def hold_reply(exchanges, driver):
        if driver.cell.trainer.plan and isinstance(driver.cell.exchange[0][1], ScheduledRound):
            (tmp_path / f"held-{driver.cell.relay}").touch()
        start_exchange(exchanges, driver)

    def answer_late(exchanges, batch):
        wait_until(lambda: not (tmp_path / f"held-{batch.relay}").exists())
        answer_batch(exchanges, batch)

    def release_reply(job, frame, payload):
        if isinstance(frame, RoundResult):
            (tmp_path / f"held-{frame.key[1]}").unlink(missing_ok=True)
        handle_frame(job, frame, payload)

    def record_request(job):
        had_plan = bool(job.exchanges.unconfirmed_plans)
        needs_wakeup = serve_requests(job)
        if job.exchanges.unconfirmed_plans and not (had_plan or job.requests):
            append_record(tmp_path / "submissions", needs_wakeup=needs_wakeup)
        return needs_wakeup

    def check_result(runner, result, payload):
        assert not any(driver.cell._unconfirmed for driver in runner.host.list_relays())
        accept_result(runner, result, payload)

    monkeypatch.setattr(Exchanges, "_start_exchange", hold_reply)
    monkeypatch.setattr(Exchanges, "_answer_batch", answer_late)
    monkeypatch.setattr(HostedJob, "_handle_frame", release_reply)
    monkeypatch.setattr(HostedJob, "serve_requests", record_request)
    monkeypatch.setattr(HostRunner, "accept_result", check_result)
    scenario = load_scenario(f"faults=[{FAULTS[fault]}]", "runtime.checkpoint_interval_s=0.2")
    compare_with_one_process(scenario, tmp_path, monkeypatch)
    submissions = read_records(tmp_path / "submissions")
    assert len(submissions) >= 12
    assert not any(record.needs_wakeup for record in submissions)
