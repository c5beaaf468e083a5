"""What a worker sends, as a result or as a checkpoint's copy, never costs the launcher a file."""

import shutil

import pytest
from tests.experiment.interruptions import (
    SCENARIO_PATH,
    assert_same_record,
    read_versions,
    run_until_killed,
)
from tests.experiment.test_deletion import (
    USER_FILE_NAMES,
    list_missing_files,
    read_files,
    write_files,
)
from tests.experiment.transfers import (
    SETTINGS_NAMES,
    create_launcher_directory,
    move_checkpoint,
    send_checkpoint,
    send_result,
)

from orbitsplit import InputError, load_run, run_job, verify_run
from orbitsplit.backends.recovery import recover_versions
from orbitsplit.errors import JobError, RestartError
from orbitsplit.experiment.job.continuation import installation
from orbitsplit.experiment.job.continuation.backup import create_backup
from orbitsplit.experiment.job.continuation.checkpoint_copy import (
    restore_checkpoint_copy,
    unpack_readable_copy,
)
from orbitsplit.experiment.job.continuation.rewind import request_extension
from orbitsplit.experiment.job.durability import LogSyncer
from orbitsplit.records.checksums import write_record

PAYLOADS = ["record.payloads=true"]
SHORT_JOB = [*PAYLOADS, "stop.max_versions=2"]


def resume_job(directory, overrides=PAYLOADS):
    return run_job(
        SCENARIO_PATH, directory, overrides=overrides, resume=True, process_limit=1, report=False
    )


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    """Return the parent of a `short` job, a `long` one, and one that was `killed`."""
    parent = tmp_path_factory.mktemp("sources")
    resume_job(parent / "short", SHORT_JOB)
    resume_job(parent / "long")
    time_s = load_run(parent / "long").read_commit_times_s()[4] + 1
    run_until_killed(parent / "killed", time_s + 200, [time_s], overrides=PAYLOADS)
    return parent


@pytest.fixture
def extended_directory(sources, tmp_path):
    """Return the short job, as the launcher leaves it while a worker extends it."""
    directory = shutil.copytree(sources / "short", tmp_path / "launcher")
    (directory / "summary.json").unlink()
    request_extension(directory)
    for name in SETTINGS_NAMES:
        shutil.copy(sources / "long" / name, directory)
    return directory


@pytest.fixture
def new_directory(sources, tmp_path):
    return create_launcher_directory(sources / "long", tmp_path)


def damage_files(directory, pattern, content):
    paths = list(directory.glob(pattern))
    assert paths
    for path in paths:
        path.unlink() if content is None else path.write_bytes(content)


def test_result_keeps_the_users_files_and_the_committed_versions(sources, extended_directory):
    write_files(extended_directory, USER_FILE_NAMES)
    inode = (extended_directory / "versions/000002.safetensors").stat().st_ino
    send_result(sources / "long", extended_directory)
    assert list_missing_files(extended_directory, USER_FILE_NAMES) == []
    assert (extended_directory / "versions/000002.safetensors").stat().st_ino == inode
    assert not (extended_directory / "rewind.json").exists()
    (extended_directory / "versions/000001.onnx").unlink()
    assert_same_record(extended_directory, sources / "long")


@pytest.mark.parametrize(
    ("pattern", "content"),
    [
        ("*/000001.*", None),
        ("versions/000001.safetensors", None),
        ("versions/000001.safetensors", b"damaged"),
        ("versions/000002.json", b"{}"),
        ("versions/*", None),
        ("audit/000001.safetensors", None),
        ("*/000004.*", None),
        ("versions/000004.safetensors", b"damaged"),
        ("history/reader.log", None),
        ("run.json", None),
        ("metrics.csv", b"version"),
        ("contacts.csv", None),
        ("nodes/*/node.store", None),
        ("audit/000004.safetensors", b"damaged"),
        ("summary.json", None),
    ],
)
def test_result_that_lost_files_changes_nothing(
    sources, extended_directory, tmp_path, pattern, content
):
    result = shutil.copytree(sources / "long", tmp_path / "worker")
    damage_files(result, pattern, content)
    files = read_files(extended_directory)
    with pytest.raises(RestartError, match="the worker's result"):
        send_result(result, extended_directory)
    assert read_files(extended_directory) == files


def test_replay_that_failed_by_a_lost_log_is_repeated(sources, extended_directory, tmp_path):
    result = shutil.copytree(sources / "killed", tmp_path / "worker")
    create_backup(result)
    shutil.copytree(result / "before-replay", result, dirs_exist_ok=True)
    (result / "summary.json").write_text('{"status": "failed"}')
    syncer = LogSyncer(result, 0)
    (result / "events.log").unlink()
    with pytest.raises(JobError, match="deleted or truncated"):
        syncer.check_logs()
    with pytest.raises(RestartError, match=r"events\.log of its replay"):
        send_result(result, extended_directory)


def test_result_is_accepted_beside_a_damaged_manifest(sources, extended_directory):
    path = extended_directory / "versions/000001.json"
    path.write_bytes(path.read_bytes().replace(b'"clip_count":', b'"clip_count":1'))
    send_result(sources / "long", extended_directory)
    assert_same_record(extended_directory, sources / "long")


def test_failed_result_does_not_replace_a_copy_with_more_versions(sources, new_directory, tmp_path):
    result = shutil.copytree(sources / "short", tmp_path / "worker")
    (result / "summary.json").write_text('{"status": "failed"}')
    send_checkpoint(sources / "killed", new_directory)

    def read_covered_files():
        """No reader uses the predicted disks, to which a result adds its roots."""
        assert unpack_readable_copy(new_directory, tmp_path / "unpacked")
        files = read_files(new_directory) | read_files(tmp_path / "unpacked")
        return {path: files[path] for path in files if not path.match("copy/disks/*")}

    files = read_covered_files()
    with pytest.raises(RestartError, match="the worker's result"):
        send_result(result, new_directory)
    assert read_covered_files() == files


@pytest.mark.parametrize("rename_count", [0, 5, 40])
def test_interrupted_installation_is_completed(
    sources, extended_directory, monkeypatch, rename_count
):
    counts = iter(range(rename_count))

    def interrupt_rename(source, target, rename=installation.move_entry):
        if next(counts, None) is None:
            raise KeyboardInterrupt
        rename(source, target)

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(installation, "move_entry", interrupt_rename)
        send_result(sources / "long", extended_directory)
    assert resume_job(extended_directory).summary == load_run(sources / "long").summary
    assert_same_record(extended_directory, sources / "long")


def test_copy_keeps_the_users_files_and_the_cluster_id(sources, extended_directory):
    names = [*USER_FILE_NAMES, "cluster-id"]
    write_files(extended_directory, names)
    send_checkpoint(sources / "killed", extended_directory)
    restore_checkpoint_copy(extended_directory)
    assert list_missing_files(extended_directory, names) == []
    assert len(load_run(extended_directory).manifests) == 5
    assert not (extended_directory / "checkpoints/copy").exists()


@pytest.mark.parametrize("is_replay_failed", [False, True], ids=["replay", "cold_start"])
def test_restored_copy_has_disks(sources, extended_directory, tmp_path, is_replay_failed):
    send_checkpoint(sources / "killed", extended_directory)
    restore_checkpoint_copy(extended_directory)
    shutil.rmtree(extended_directory / "checkpoints")
    versions = read_versions(extended_directory)
    assert recover_versions(extended_directory, tmp_path / "recovered/versions") == 5
    assert read_versions(tmp_path / "recovered") == versions
    assert verify_run(extended_directory).passed
    if is_replay_failed:
        (extended_directory / "before-replay").mkdir()
        (extended_directory / "before-replay/divergence.txt").write_text("another build")
    run = resume_job(extended_directory)
    assert run.verdict.passed and bool(run.summary["replay_failure"]) == is_replay_failed
    assert versions.items() <= read_versions(extended_directory).items()


def test_copy_that_lacks_a_version_leaves_the_runs_own(sources, extended_directory):
    versions = read_versions(extended_directory)
    send_checkpoint(sources / "killed", extended_directory)
    damage_files(extended_directory, "checkpoints/copy/*/versions/000001.safetensors", None)
    restore_checkpoint_copy(extended_directory)
    assert read_versions(extended_directory) == versions


@pytest.mark.parametrize("stale_content", [b"shorter", bytes(1 << 16)], ids=["shorter", "longer"])
@pytest.mark.parametrize("copy_checkpoint", [send_checkpoint, move_checkpoint])
def test_copy_has_the_payload_that_was_merged(
    sources, new_directory, tmp_path, stale_content, copy_checkpoint
):
    source = shutil.copytree(sources / "killed", tmp_path / "worker")
    name = f"payloads/{load_run(source).manifests[2]['contributions'][0]['id']}.safetensors"
    write_record(source, name, stale_content)
    copy_checkpoint(source, new_directory)
    restore_checkpoint_copy(new_directory)
    assert (new_directory / name).read_bytes() == (sources / "long" / name).read_bytes()


def test_limit_cannot_fall_below_the_versions_of_a_copy(sources, new_directory):
    send_checkpoint(sources / "killed", new_directory)
    with pytest.raises(InputError, match=r"stop\.max_versions was 6 and is now 4"):
        resume_job(new_directory, [*PAYLOADS, "stop.max_versions=4"])
    assert resume_job(new_directory, [*PAYLOADS, "stop.max_versions=5"]).verdict.passed
