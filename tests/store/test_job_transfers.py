"""A job's checkpoints and result pass through a store unchanged, and each byte is stored once."""

import os
import shutil

import pytest
from tests.experiment.interruptions import assert_same_record
from tests.store.jobs import (
    FIRST_EPOCH,
    SECOND_EPOCH,
    create_job_directory,
    finish_job,
    flip_bit,
    read_tree,
    resume_job,
)

from orbitsplit import load_run
from orbitsplit.experiment.job import checkpoint_retention
from orbitsplit.experiment.job.transfer import (
    Epoch,
    ResultDefectError,
    collect_artifacts,
    delete_job_objects,
    find_last_checkpoint_key,
    get_checkpoint_name,
    list_defects,
    restore_checkpoint,
    stage_checkpoint,
    stage_local_result,
    stage_result,
    upload_artifacts,
    upload_checkpoint,
    upload_result,
    upload_stored_job,
)
from orbitsplit.experiment.store import (
    DamagedObjectError,
    MemoryStore,
    StoreUnavailableError,
    download_directory,
    read_manifest,
)
from orbitsplit.records.layout import find_last_checkpoint

MOMENTS = ("early", "middle", "late")
DAMAGES = {
    "flip": lambda content: flip_bit(content, len(content) // 2),
    "truncation": lambda content: content[: len(content) // 2],
    "deletion": lambda content: None,
}


class CountingStore(MemoryStore):
    read_byte_count = 0

    def read_object(self, key, offset=0, byte_count=None):
        content = super().read_object(key, offset, byte_count)
        self.read_byte_count += len(content)
        return content


class FailingStore(MemoryStore):
    """Its write or deletion number `failing_index` fails, before or after its effect."""

    def __init__(self, failing_index, has_effect):
        super().__init__()
        self.remaining_count, self.has_effect = failing_index, has_effect

    def call_method(self, method, *arguments):
        self.remaining_count -= 1
        if self.remaining_count != -1:
            return method(*arguments)
        if self.has_effect:
            method(*arguments)
        raise StoreUnavailableError("injected")

    def create_object(self, key, content, access=None):
        return self.call_method(super().create_object, key, content)

    def delete_object(self, key):
        self.call_method(super().delete_object, key)


def upload_checkpoints(store, sources, moments=MOMENTS):
    keys = [""]
    for moment in moments:
        keys.append(upload_checkpoint(store, FIRST_EPOCH, sources / moment, keys[-1]))
    return keys[1:]


def upload_attempt(store, sources):
    keys = upload_checkpoints(store, sources)
    return [*keys, upload_result(store, FIRST_EPOCH, sources / "finished", keys[-1])]


def damage_object(store, key, damage):
    if (content := DAMAGES[damage](store.objects.pop(key))) is not None:
        store.objects[key] = content


def damage_file(path, damage):
    content = DAMAGES[damage](path.read_bytes())
    path.unlink() if content is None else path.write_bytes(content)


def assert_manifests_are_whole(store, directory):
    for key in store.list_keys("jobs/"):
        if key.endswith(("/manifest", "/result")):
            download_directory(store, key, directory)


def test_moved_job_ends_like_an_undisturbed_one(store, sources, tmp_path):
    keys = upload_checkpoints(store, sources, MOMENTS[:2])
    assert upload_checkpoint(store, FIRST_EPOCH, sources / "middle", keys[-1]) is None
    assert find_last_checkpoint_key(store, "job") == keys[-1]
    directory = create_job_directory(sources, tmp_path / "second")
    assert restore_checkpoint(store, SECOND_EPOCH, directory) == keys[-1]
    assert find_last_checkpoint(directory) == get_checkpoint_name(keys[-1])
    finish_job(directory)
    key = upload_result(store, SECOND_EPOCH, directory, keys[-1])
    assert (
        read_manifest(store, key)
        .files["versions/000003.safetensors"]
        .extents[0]
        .key.startswith(FIRST_EPOCH.prefix)
    )
    delete_job_objects(store, "job", SECOND_EPOCH.number, key)
    assert set(store.list_keys("jobs/")) == {key, *read_manifest(store, key).list_pack_keys()}
    stage_result(store, key, tmp_path / "staging", tmp_path / "absent")
    assert read_tree(tmp_path / "staging") == read_tree(directory)
    assert_same_record(tmp_path / "staging", sources / "expected")
    delete_job_objects(store, "job", SECOND_EPOCH.number)
    assert store.list_keys("jobs/") == []


def test_each_byte_is_stored_once(sources):
    *checkpoint_keys, key = upload_attempt(store := MemoryStore(), sources)
    last, files = (read_manifest(store, item).files for item in (checkpoint_keys[-1], key))
    assert len(last["history/reader.log"].extents) == len(MOMENTS)
    for name, entry in last.items():
        if name.startswith(("versions/", "audit/", "history/", "links/", "contacts.")):
            result_entry = files[name.replace(".partial", "")]
            assert result_entry.extents[: len(entry.extents)] == entry.extents, name
    disks = [entry.extents for name, entry in files.items() if name.endswith("node.store")]
    for number in range(1, 19):
        (extent,) = files[f"versions/{number:06d}.safetensors"].extents
        assert sum(extent in extents for extents in disks) >= 3


def test_staged_checkpoints_leave_only_the_last_part_to_read(sources, tmp_path):
    *checkpoint_keys, key = upload_attempt(store := CountingStore(), sources)
    staging = tmp_path / "staging"
    stage_checkpoint(store, checkpoint_keys[0], staging)  # It is deleted.
    stage_checkpoint(store, checkpoint_keys[-1], staging)
    paths = [*staging.glob("versions/*"), *staging.glob("history/*")]
    inodes = [(os.open(path, os.O_RDONLY), path) for path in paths]
    stage_result(store, key, staging, tmp_path / "absent")
    for descriptor, path in inodes:
        assert os.fstat(descriptor).st_ino == path.stat().st_ino
        os.close(descriptor)
    assert read_tree(staging) == read_tree(sources / "finished")
    for name in ("versions/000001.json", "events.log", "summary.json"):
        status, expected = ((root / name).stat() for root in (staging, sources / "finished"))
        assert (status.st_mode, status.st_mtime_ns) == (expected.st_mode, expected.st_mtime_ns)


@pytest.mark.parametrize("name", ["versions/000002.safetensors", "history/reader.log"])
@pytest.mark.parametrize("damage", DAMAGES)
def test_damage_of_a_staged_file_is_repaired(sources, tmp_path, monkeypatch, name, damage):
    *checkpoint_keys, key = upload_attempt(store := MemoryStore(), sources)
    # A device's damage changes no time stamp.
    monkeypatch.setattr(
        "orbitsplit.experiment.store.download._get_change_stamp", lambda _: (0, 0, 0)
    )
    stage_checkpoint(store, checkpoint_keys[-1], staging := tmp_path / "staging")
    damage_file(staging / name, damage)
    stage_result(store, key, staging, tmp_path / "absent")
    assert read_tree(staging) == read_tree(sources / "finished")


@pytest.mark.parametrize("damage", DAMAGES)
def test_no_damaged_object_is_restored_or_staged(sources, tmp_path, damage):
    *_, earlier_key, last_key, key = upload_attempt(intact := MemoryStore(), sources)
    restored_keys, failure_count = set(), 0
    for index, damaged_key in enumerate(sorted(intact.objects)):
        (store := MemoryStore()).objects |= intact.objects
        damage_object(store, damaged_key, damage)
        directory = create_job_directory(sources, tmp_path / f"job-{index}")
        before = read_tree(directory)
        restored_keys.add(restored_key := restore_checkpoint(store, SECOND_EPOCH, directory))
        if restored_key is None:
            assert read_tree(directory) == before
        else:
            source = sources / ("late" if restored_key == last_key else "middle")
            for name, content in read_tree(directory).items():
                if name.startswith(("versions/", "audit/", "history/", "links/", "checkpoints/")):
                    assert (source / name).read_bytes().startswith(content), (damaged_key, name)
        try:
            stage_result(store, key, tmp_path / "staging", tmp_path / "absent")
        except DamagedObjectError:
            failure_count += 1
        else:
            assert read_tree(tmp_path / "staging") == read_tree(sources / "finished")
        shutil.rmtree(tmp_path / "staging", ignore_errors=True)
    assert restored_keys == {None, earlier_key, last_key}
    assert failure_count >= 1 + len(MOMENTS)


def test_job_continues_from_the_checkpoint_before_a_damaged_one(sources, tmp_path):
    keys = upload_checkpoints(store := MemoryStore(), sources)
    pack_key = read_manifest(store, keys[-1]).files["versions/000018.json"].extents[0].key
    damage_object(store, pack_key, "deletion")
    directory = create_job_directory(sources, tmp_path / "second")
    assert restore_checkpoint(store, SECOND_EPOCH, directory) == keys[-2]
    resume_job(directory)
    assert_same_record(directory, sources / "expected")


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize(
    "pattern",
    ["versions/000015.*", "audit/000015.*", "history/reader.log", "checkpoints/LAST/*", "run.json"],
)
def test_damaged_local_file_is_not_uploaded(sources, tmp_path, pattern, damage):
    directory = shutil.copytree(sources / "late", tmp_path / "job")
    last_name = find_last_checkpoint(directory)
    damage_file(min(directory.glob(pattern.replace("LAST", last_name))), damage)
    key = upload_checkpoint(store := MemoryStore(), FIRST_EPOCH, directory)
    assert get_checkpoint_name(key or "") < last_name
    if key:
        target = create_job_directory(sources, tmp_path / "second")
        assert restore_checkpoint(store, SECOND_EPOCH, target) == key


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize(
    "pattern",
    ["versions/000020.*", "events.log", "nodes/satellite-0/*", "summary.json", "run.json"],
)
def test_damaged_result_gets_no_manifest(sources, tmp_path, pattern, damage):
    directory = shutil.copytree(sources / "finished", tmp_path / "job")
    damage_file(path := min(directory.glob(pattern)), damage)
    name, store = str(path.relative_to(directory)), MemoryStore()
    with pytest.raises(ResultDefectError, match=f"lacks an intact {name}"):
        upload_result(store, FIRST_EPOCH, directory)
    assert not any(key.endswith("/result") for key in store.objects)
    with pytest.raises(ResultDefectError, match=f"lacks an intact {name}"):
        stage_local_result(directory, tmp_path / "staging", tmp_path / "absent")
    assert not (tmp_path / "staging").exists()


def test_defect_of_the_stored_job_does_not_count(sources, tmp_path):
    stored = shutil.copytree(sources / "finished", tmp_path / "stored")
    damage_file(stored / "audit/000003.safetensors", "flip")
    (stored / "notes.txt").write_text("the user's")
    upload_stored_job(store := MemoryStore(), "private/base", stored)
    download_directory(store, "private/base", directory := tmp_path / "job")
    assert not (directory / "notes.txt").exists()
    byte_count = sum(map(len, store.objects.values()))
    key = upload_result(store, FIRST_EPOCH, directory, "private/base", list_defects(directory))
    assert sum(map(len, store.objects.values())) == byte_count + len(store.objects[key])
    stage_result(store, key, tmp_path / "staging", stored)
    with pytest.raises(ResultDefectError, match=r"audit/000003\.safetensors"):
        stage_result(store, key, tmp_path / "staging", sources / "finished")


def test_local_result_is_staged(sources, tmp_path):
    stage_local_result(sources / "finished", tmp_path / "staging", tmp_path / "absent")
    assert read_tree(tmp_path / "staging") == read_tree(sources / "finished")


def test_epoch_has_one_result(sources):
    key = upload_result(store := MemoryStore(), FIRST_EPOCH, sources / "finished")
    assert upload_result(store, FIRST_EPOCH, sources / "finished") == key
    with pytest.raises(ResultDefectError, match="differs from the one"):
        upload_result(store, FIRST_EPOCH, sources / "expected")


def test_checkpoint_of_another_identity_or_epoch_is_ignored(sources, tmp_path):
    upload_checkpoints(store := MemoryStore(), sources, ["early"])
    directory = create_job_directory(sources, tmp_path / "job")
    before, seen_files = read_tree(directory), []
    assert restore_checkpoint(store, Epoch("job", 2, "other"), directory) is None
    assert restore_checkpoint(store, Epoch("job", 0, "identity"), directory) is None
    assert restore_checkpoint(store, SECOND_EPOCH, directory, first_epoch=2) is None
    accepts = lambda staging: seen_files.extend(os.listdir(staging))  # noqa: E731
    assert restore_checkpoint(store, SECOND_EPOCH, directory, accepts=accepts) is None
    assert "inputs.json" in seen_files
    assert read_tree(directory) == before


def test_successor_names_no_pack_that_its_predecessor_may_delete(sources, tmp_path):
    (first_key,) = upload_checkpoints(store := MemoryStore(), sources, ["early"])
    key = upload_checkpoint(store, SECOND_EPOCH, sources / "middle", first_key)
    key = upload_result(store, Epoch("job", 3, "identity"), sources / "finished", key)
    for epoch in (FIRST_EPOCH, SECOND_EPOCH):
        for transient_key in store.list_keys(epoch.checkpoint_prefix):
            store.delete_object(transient_key)
    stage_result(store, key, tmp_path / "staging", tmp_path / "absent")


def test_epoch_keeps_the_checkpoints_that_the_job_keeps(sources, tmp_path, monkeypatch):
    keys = upload_checkpoints(store := MemoryStore(), sources)
    assert sorted(key for key in store.objects if key.endswith("manifest")) == keys[1:]
    named_keys = {item for key in keys[1:] for item in read_manifest(store, key).list_pack_keys()}
    assert set(store.list_keys(FIRST_EPOCH.checkpoint_prefix)) <= {*keys, *named_keys}
    # With shorter spans, each is a start point.
    monkeypatch.setattr(checkpoint_retention, "MIN_SPAN_LENGTH", 4)
    directory = shutil.copytree(sources / "late", tmp_path / "job")
    shutil.copytree(sources / "early/checkpoints", directory / "checkpoints", dirs_exist_ok=True)
    keys = upload_checkpoints(store := MemoryStore(), sources, MOMENTS[:2])
    keys.append(upload_checkpoint(store, FIRST_EPOCH, directory, keys[-1]))
    assert sorted(key for key in store.objects if key.endswith("manifest")) == keys
    assert_manifests_are_whole(store, tmp_path / "download")
    restore_checkpoint(store, SECOND_EPOCH, second := create_job_directory(sources, tmp_path / "2"))
    names = sorted(path.parent.name for path in second.glob("checkpoints/*/manifest"))
    assert names == list(map(get_checkpoint_name, keys))


def test_attempt_with_other_records_replaces_the_stored_ones(sources, tmp_path):
    (key,) = upload_checkpoints(store := MemoryStore(), sources, ["early"])
    other = tmp_path / "other"
    resume_job(other, ["stop.max_versions=8", "seed=5"])
    key = upload_result(store, FIRST_EPOCH, other, key)
    stage_checkpoint(store, find_last_checkpoint_key(store, "job"), tmp_path / "staging")
    stage_result(store, key, tmp_path / "staging", tmp_path / "absent")
    assert read_tree(tmp_path / "staging") == read_tree(other)
    assert load_run(tmp_path / "staging").summary["version_count"] == 8


@pytest.mark.parametrize("has_effect", [False, True])
def test_any_request_may_fail(sources, tmp_path, has_effect):
    """Only the first pass has no failure at its end."""
    for failing_index in range(100):
        store, key = FailingStore(failing_index, has_effect), ""
        for moment in (*MOMENTS, "finished"):
            upload = upload_result if moment == "finished" else upload_checkpoint
            try:
                key = upload(store, FIRST_EPOCH, sources / moment, key)
            except StoreUnavailableError:
                assert_manifests_are_whole(store, tmp_path / "download")
                key = upload(store, FIRST_EPOCH, sources / moment, key)
        assert_manifests_are_whole(store, tmp_path / "download")
        download_directory(store, key, tmp_path / "download")
        assert read_tree(tmp_path / "download") == read_tree(sources / "finished")
        if store.remaining_count >= 0:
            break
    assert 10 < failing_index < 99


def write_artifact(directory, name, text):
    (path := directory / "artifacts" / name).parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def test_result_gets_the_artifacts_of_every_epoch_and_helper(sources, tmp_path):
    store, failed, helper = MemoryStore(), tmp_path / "failed", tmp_path / "helper"
    for index in range(5):
        write_artifact(failed, "1/a/log.txt", "line\n" * index)
        upload_artifacts(store, FIRST_EPOCH, failed)
    assert len(store.objects) == 4
    write_artifact(helper, os.fsdecode(b"1/b/\xff.txt"), "helper").chmod(0o600)
    upload_artifacts(store, FIRST_EPOCH, helper)
    directory = shutil.copytree(sources / "finished", tmp_path / "job")
    write_artifact(directory, "2/c/log.txt", "last")
    key = upload_result(store, SECOND_EPOCH, directory)
    delete_job_objects(store, "job", SECOND_EPOCH.number, key)
    stage_result(store, key, staging := tmp_path / "staging", tmp_path / "absent")
    assert read_tree(staging / "artifacts") == {
        "1/a/log.txt": b"line\n" * 4,
        os.fsdecode(b"1/b/\xff.txt"): b"helper",
        "2/c/log.txt": b"last",
    }
    assert next(staging.glob("artifacts/1/b/*")).stat().st_mode & 0o777 == 0o600
    write_artifact(staging, "1/a/log.txt", "edited")
    collect_artifacts(store, "job", staging)
    assert (staging / "artifacts/1/a/log.txt").read_text() == "edited"
