"""A published checkpoint has each byte of the job's logs and versions once, over all its holders."""

import shutil
import zlib
from collections import Counter

import msgspec
import pytest
from tests.experiment.interruptions import SCENARIO_PATH, assert_same_record, run_until_killed

from orbitsplit import load_run, run_job
from orbitsplit.experiment.job.continuation.checkpoint_copy import restore_checkpoint_copy
from orbitsplit.experiment.job.output_directory import copy_settings
from orbitsplit.experiment.sweep.joining.checkpoints import CheckpointPublisher, copy_checkpoint

SETTINGS = ["stop.max_versions=8"]


def resume_job(directory):
    return run_job(
        SCENARIO_PATH, directory, overrides=SETTINGS, resume=True, process_limit=1, report=False
    )


@pytest.fixture(scope="module")
def expected_directory(tmp_path_factory):
    return resume_job(tmp_path_factory.mktemp("expected") / "run").path


@pytest.fixture
def run_to_checkpoint(expected_directory):
    def run_job_until(directory, version):
        time_s = load_run(expected_directory).read_commit_times_s()[version] + 1
        run_until_killed(directory, time_s + 200, [time_s], overrides=SETTINGS)

    return run_job_until


def create_publisher(job_directory, epoch_directory):
    epoch_directory.mkdir()
    return CheckpointPublisher(job_directory, epoch_directory)


def count_increment_bytes(publisher):
    """Return, for each increment, the length of each file's part in it."""
    paths = (publisher.directory / "checkpoints/copy").iterdir()
    return {
        path.name: Counter(
            {
                name: len(zlib.decompress(content))
                for name, content in msgspec.msgpack.decode(path.read_bytes()).items()
            }
        )
        for path in paths
        if path.suffix != ".state"
    }


def list_version_numbers(increment):
    return sorted({int(name[9:15]) for name in increment if name.startswith("versions/")})


def continue_elsewhere(publisher, records_directory, directory):
    shutil.copytree(records_directory, directory)
    copy_checkpoint(publisher.directory, directory)
    return directory


@pytest.mark.parametrize("has_stored_records", [False, True])
def test_successor_adds_only_what_is_new(
    tmp_path, run_to_checkpoint, expected_directory, has_stored_records
):
    first_directory, stored_directory = tmp_path / "first", tmp_path / "stored"
    run_to_checkpoint(first_directory, 2)
    first = create_publisher(first_directory, tmp_path / "epoch-1")
    if has_stored_records:
        shutil.copytree(first_directory, stored_directory)
        first.skip_stored_records()
    else:
        stored_directory.mkdir()
        copy_settings(first_directory, stored_directory)
        (stored_directory / ".orbitsplit-lock").touch()
        first.publish_checkpoint("attempt-1", lambda: True)
    run_to_checkpoint(first_directory, 4)
    first.publish_checkpoint("attempt-2", lambda: True)
    second = create_publisher(tmp_path / "second", tmp_path / "epoch-2")
    assert second.inherit_checkpoint(first.directory)
    shutil.rmtree(first.directory)
    continue_elsewhere(second, stored_directory, tmp_path / "second")
    restore_checkpoint_copy(tmp_path / "second")
    run_to_checkpoint(tmp_path / "second", 6)
    second.publish_checkpoint("attempt-3", lambda: True)
    increments = count_increment_bytes(second).values()
    expected_numbers = [[0, 1, 2], [3, 4], [5, 6]][has_stored_records:]
    assert sorted(map(list_version_numbers, increments)) == expected_numbers
    log_byte_count = sum(increment["events.log"] for increment in increments)
    assert 0 < log_byte_count <= (tmp_path / "second/events.log").stat().st_size
    directory = continue_elsewhere(second, stored_directory, tmp_path / "third")
    restore_checkpoint_copy(directory)
    assert len(load_run(directory).manifests) == 7
    assert_same_record(resume_job(directory).path, expected_directory)


def test_checkpoint_is_discarded_without_the_records_that_it_omits(tmp_path, run_to_checkpoint):
    run_to_checkpoint(directory := tmp_path / "first", 2)
    (publisher := create_publisher(directory, tmp_path / "epoch")).skip_stored_records()
    run_to_checkpoint(directory, 4)
    publisher.publish_checkpoint("attempt", lambda: True)
    run_to_checkpoint(tmp_path / "other", 1)
    copy_checkpoint(publisher.directory, tmp_path / "other")
    restore_checkpoint_copy(tmp_path / "other")
    assert len(load_run(tmp_path / "other").manifests) == 2


def test_attempt_that_started_elsewhere_replaces_all_increments(tmp_path, run_to_checkpoint):
    run_to_checkpoint(directory := tmp_path / "job", 2)
    publisher = create_publisher(directory, tmp_path / "epoch")
    publisher.publish_checkpoint("attempt-1", lambda: True)
    shutil.rmtree(directory)
    run_to_checkpoint(directory, 4)
    publisher.publish_checkpoint("attempt-2", lambda: True)
    increments = count_increment_bytes(publisher).values()
    assert list(map(list_version_numbers, increments)) == [[0, 1, 2, 3, 4]]
