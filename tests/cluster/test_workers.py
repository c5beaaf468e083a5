"""The wait for a cluster's workers, on a virtual clock."""

from unittest.mock import Mock

import pytest

pytest.importorskip("distributed")

from orbitsplit.experiment.cluster import workers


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
