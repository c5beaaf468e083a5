"""The run directory reader, node names and atomic writes."""

import json

import numpy as np
import pytest
import safetensors.numpy

from orbitsplit.errors import InputError
from orbitsplit.records.files import FORMAT_VERSION, write_atomically
from orbitsplit.records.node_table import NodeTable
from orbitsplit.records.run import load_run

FACTS = {
    "format_version": FORMAT_VERSION,
    "satellite_count": 5,
    "relay_count": 2,
    "sensor_count": 3,
}


@pytest.fixture
def run(tmp_path):
    (tmp_path / "run.json").write_text(json.dumps(FACTS))
    return load_run(tmp_path)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (json.dumps(FACTS | {"format_version": 99}), "format_version is 99, but this release"),
        (json.dumps(FACTS | {"relay_count": "2"}), "relay_count must be an integer, not '2'"),
        ("[]", "expected a JSON object"),
        ("{", r"run\.json: Expecting"),
    ],
)
def test_invalid_run_file(tmp_path, content, message):
    (tmp_path / "run.json").write_text(content)
    with pytest.raises(InputError, match=message):
        load_run(tmp_path)


def test_sweep_is_not_a_run(tmp_path):
    (tmp_path / "jobs").mkdir()
    with pytest.raises(InputError, match="it is a sweep"):
        load_run(tmp_path)


def test_job_that_has_just_started(run):
    assert (run.summary, run.status, run.metrics, run.manifests) == (None, None, [], [])
    assert [*run.read_history(), *run.read_transmissions(), *run.read_events()] == []


def test_metrics_omit_an_incomplete_line(run):
    (run.path / "metrics.csv").write_text("version,accuracy,loss,is_drain\n0,0.25,,0\n1,0.")
    assert run.metrics == [{"version": 0, "accuracy": 0.25, "loss": None, "is_drain": 0}]


def test_load_version(run):
    run.get_version_path(12).parent.mkdir()
    write_atomically(run.get_version_path(12), safetensors.numpy.save({"a": np.arange(3)}), True)
    assert [path.name for path in run.path.glob("versions/*")] == ["000012.safetensors"]
    assert run.load_version(12)["a"].tolist() == [0, 1, 2]
    with pytest.raises(InputError, match="cannot load version 13"):
        run.load_version(13)


def test_failed_write_leaves_no_temporary_file(tmp_path):
    (tmp_path / "target").mkdir()
    with pytest.raises(IsADirectoryError):
        write_atomically(tmp_path / "target", b"data")
    assert [path.name for path in tmp_path.iterdir()] == ["target"]


def test_node_names():
    node_table = NodeTable(5, 2, 3)
    assert [node_table.format_name(node) for node in (4, 5, 7)] == [
        "satellite-4",
        "relay-0",
        "sensor-0",
    ]
    assert [node_table.parse_name(node_table.format_name(node)) for node in range(10)] == list(
        range(10)
    )


@pytest.mark.parametrize("name", ["relay-2", "relay-01", "relay--1", "gateway-0", ""])
def test_invalid_node_name(name):
    with pytest.raises(InputError, match=repr(name)):
        NodeTable(5, 2, 3).parse_name(name)
