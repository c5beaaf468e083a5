"""A job of many versions keeps small checkpoints, and continues from the nearest one."""

import shutil
from types import SimpleNamespace

import pytest
from tests.experiment.interruptions import SCENARIO_PATH, assert_same_record, list_checkpoint_paths
from tests.experiment.test_fork import count_equal_versions, run_scenario

from orbitsplit.experiment.job import checkpoint_retention
from orbitsplit.experiment.job.checkpoint_store import CheckpointStore
from orbitsplit.simulation.state_files import format_blob_name

CRASH = {"at_s": 900, "every_s": 5000, "targets": ["archive", "replica"], "duration_s": 60}
SETTINGS = {
    "stop.max_versions": 110,
    "runtime.checkpoint_interval_s": 1e9,
    "model.conv_channels": [8, 24],
    "faults": [CRASH | {"disk": "empty"}],
}
OPTIONS = {"scenario": SCENARIO_PATH.with_name("tiny.toml")}


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    return run_scenario(tmp_path_factory.mktemp("long") / "run", SETTINGS, **OPTIONS)


def load_checkpoints(directory):
    (store := CheckpointStore(directory)).load_checkpoints()
    return store.checkpoints


def assert_same_job(directory, expected_directory):
    assert_same_record(directory, expected_directory)
    files = [(path / "contacts.csv").read_bytes() for path in (directory, expected_directory)]
    assert files[0] == files[1]
    assert not (directory / "contacts.partial.csv").exists()


def test_first_checkpoint_after_a_cold_start_is_kept():
    entries = [
        SimpleNamespace(version_count=count, is_stopped=False, has_unplanned_faults=count > 2)
        for count in range(9)
    ]
    assert checkpoint_retention.select_start_points(entries) == [entries[3], entries[8]]


@pytest.mark.parametrize("interval", [1, 7, 1000])
def test_every_version_is_near_one_of_few_checkpoints(interval):
    kept = []
    for count in range(1, 20_000):
        if count % interval == 0 or checkpoint_retention.is_span_uncovered(kept, count):
            checkpoint = SimpleNamespace(
                version_count=count, is_stopped=False, has_unplanned_faults=False
            )
            kept = checkpoint_retention.select_retained([*kept, checkpoint])
        counts = [0, *(entry.version_count for entry in kept), count]
        assert max(map(int.__sub__, counts[1:], counts)) <= max(48, count / 32)
        assert len(kept) <= 66


def test_checkpoints_copy_no_version_and_do_not_grow(source):
    checkpoints = load_checkpoints(source.path)
    assert [entry.version_count for entry in checkpoints] == [48, 96]
    sizes = [
        sum((source.path / name).stat().st_size for name in entry.list_paths() if "points/" in name)
        for entry in checkpoints
    ]
    assert sizes[1] < 1.5 * sizes[0]
    paths = [source.path / format_blob_name(bytes.fromhex(m["digest"])) for m in source.manifests]
    assert 0 < sum(path.stat().st_size for path in paths if path.exists()) < 1000


@pytest.mark.parametrize("name", ["000060.safetensors", "000060.json"])
def test_checkpoint_is_passed_over_if_a_version_that_it_refers_to_differs(source, tmp_path, name):
    path = shutil.copytree(source.path, tmp_path / "run") / "versions" / name
    path.write_bytes(path.read_bytes().replace(b'"weight":', b'"weight":1') + b" ")
    assert [entry.version_count for entry in load_checkpoints(tmp_path / "run")] == [48]


@pytest.mark.parametrize("damages_contacts", [False, True])
def test_extension_restores_the_archive_from_the_versions(source, tmp_path, damages_contacts):
    run = run_scenario(tmp_path / "run", SETTINGS | {"stop.max_versions": 55}, **OPTIONS)
    if damages_contacts:
        path = run.path / "contacts.csv"
        path.write_bytes(path.read_bytes().replace(b"relay-0", b"relay-1", 1))
    run = run_scenario(run.path, SETTINGS, resume=True, process_limit=5, **OPTIONS)
    assert run.summary["checkpoint_count"] == 1
    assert_same_job(run.path, source.path)


@pytest.mark.parametrize(
    "overrides",
    [
        {"training.learning_rate": 0.001},
        {"faults": []},
        {"faults": [CRASH | {"every_s": 700, "targets": ["relay-1", "replica"], "disk": "old"}]},
        {"faults": [{"kind": "link_outage", "trigger": "training_started", "duration_s": 90,
                     "targets": ["region:north"]}, *SETTINGS["faults"]]},
    ],
)  # fmt: skip
def test_fork_from_a_retained_checkpoint_equals_a_replay(source, tmp_path, overrides):
    settings = SETTINGS | overrides | {"stop.max_versions": 64}
    run = run_scenario(tmp_path / "fork", settings, fork=source, at_version=56, **OPTIONS)
    assert run.summary["checkpoint_count"] == 0
    names = [path.name for path in list_checkpoint_paths(run.path)]
    assert names == [list_checkpoint_paths(source.path)[0].name]
    assert overrides == {"faults": []} or count_equal_versions(run, source) > 56
    run_scenario(tmp_path / "replay", scenario=run.path / "scenario.toml")
    assert_same_job(run.path, tmp_path / "replay")
