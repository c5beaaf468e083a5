import sys
import threading

import pytest

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.tensorboard import open_metric_writer


def load_scalars(directory):
    module = pytest.importorskip("tensorboard.backend.event_processing.event_accumulator")
    accumulator = module.EventAccumulator(str(directory / "tensorboard")).Reload()
    return {
        tag: [(event.step, event.value) for event in accumulator.Scalars(tag)]
        for tag in accumulator.Tags()["scalars"]
    }


def test_tensorboard_reads_each_row_before_the_writer_closes(tmp_path):
    pytest.importorskip("tensorboard")
    thread_count = threading.active_count()
    writer = open_metric_writer(tmp_path)
    writer.write({"version": 0, "macro_recall": 0.25, "recall_7": 0.0, "digest": "ab"})
    writer.write({"version": 1, "macro_recall": 0.5, "recall_7": 1.0, "digest": "cd"})
    assert threading.active_count() == thread_count
    assert load_scalars(tmp_path) == {
        "macro_recall": [(0, 0.25), (1, 0.5)],
        "recall/7": [(0, 0.0), (1, 1.0)],
    }
    writer.close()


def test_resumed_job_does_not_repeat_versions(tmp_path):
    pytest.importorskip("tensorboard")
    for version_count in (2, 3):
        writer = open_metric_writer(tmp_path)
        for version in range(version_count):
            writer.write({"version": version, "accuracy": version / 4})
        writer.close()
    assert load_scalars(tmp_path) == {"accuracy": [(0, 0.0), (1, 0.25), (2, 0.5)]}


def test_missing_extra_is_an_input_error(tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "tensorboard", None)
    with pytest.raises(InputError, match=r"record.tensorboard = true.*orbitsplit\[tensorboard\]"):
        open_metric_writer(tmp_path)
    assert not list(tmp_path.iterdir())
