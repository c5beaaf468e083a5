"""A worker's outbox keeps no batch that a killed process had only begun."""

import multiprocessing
import os

import pytest

from orbitsplit.user_code.artifacts import open_batch

pytest.importorskip("distributed")


def test_last_collection_removes_only_abandoned_batches(tmp_path, monkeypatch):
    from orbitsplit.experiment.sweep.cluster import outboxes, tasks

    def exit_within_batch():
        with open_batch(outbox) as directory:
            (directory / "artifacts").mkdir(parents=True)
            os._exit(0)

    outbox = tmp_path / "outbox"
    monkeypatch.setattr(tasks, "get_outbox", lambda _: outbox)
    process = multiprocessing.get_context("fork").Process(target=exit_within_batch)
    process.start()
    process.join()
    with open_batch(outbox) as directory:
        (directory / "artifacts").mkdir(parents=True)
        outboxes.delete_batches("name", [], is_last=True)
        assert list(outbox.iterdir()) == [directory]
