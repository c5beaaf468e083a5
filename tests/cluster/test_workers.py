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
    monkeypatch.setattr(workers, "_read_probe", Mock(return_value=Mock(attempts=[])))
    client = Mock(list_workers=lambda: ["alive", "silent"], get_metadata=lambda *_: {})
    client.submit = lambda *_, **options: Mock(done=lambda: options["workers"] == ["alive"])
    table = workers.WorkerTable(client)
    for _ in range(3):
        assert table.wait_for_workers() == ["alive"]
    assert sum(sleeps_s) - 100 == pytest.approx(workers.LATE_TIMEOUT_S, abs=0.2)
