"""Checkpoints, moves and the result of a job on a worker are one incremental copy."""

import errno
import os
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import pytest
from tests.experiment.interruptions import SCENARIO_PATH, assert_same_record, run_until_killed
from tests.experiment.test_deletion import read_files
from tests.experiment.transfers import LocalSource, create_launcher_directory

from orbitsplit import load_run, run_job
from orbitsplit.errors import RestartError
from orbitsplit.experiment.execution.executor import Task, TaskResult
from orbitsplit.experiment.job import checkpoint_retention
from orbitsplit.experiment.job.continuation.checkpoint_copy import (
    count_copied_versions,
    link_checkpoint,
    read_saved_state,
    restore_checkpoint_copy,
)
from orbitsplit.experiment.job.saved_verdict import save_verdict
from orbitsplit.experiment.sweep.cluster import file_pieces, record_copy
from orbitsplit.experiment.sweep.cluster.range_digests import RangeDigests
from orbitsplit.experiment.sweep.cluster.record_copy import RecordCopy
from orbitsplit.experiment.sweep.cluster.remote_job import Attempt, RemoteJob
from orbitsplit.experiment.sweep.cluster.tasks import JobRequest
from orbitsplit.experiment.sweep.cluster.transfers import _list_copied_files
from orbitsplit.experiment.sweep.remote_result import install_result
from orbitsplit.records import files, layout
from orbitsplit.records.checksums import RecordChecker

SETTINGS = ["stop.max_versions=20"]
FINISHED_JOB = """
import sys
from pathlib import Path
from orbitsplit import load_scenario
from orbitsplit.experiment.job.coordinator import execute_job

directory = Path(sys.argv[1])
execute_job(
    load_scenario(directory / "scenario.toml"), directory, choose_process_limit=lambda _: 1,
    resume=True, cache_directory=None, is_on_worker=True,
)
"""


def resume_job(directory):
    return run_job(
        SCENARIO_PATH, directory, overrides=SETTINGS, resume=True, process_limit=1, report=False
    )


def finish_job(directory):
    subprocess.run([sys.executable, "-c", FINISHED_JOB, directory], check=True)
    save_verdict(directory)


def run_to_checkpoint(directory, sources, version):
    time_s = load_run(sources / "expected").read_commit_times_s()[version] + 1
    run_until_killed(directory, time_s + 200, [time_s], overrides=SETTINGS)


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    """Return the parent of one attempt when it is `early`, `late` and `finished`."""
    parent = tmp_path_factory.mktemp("sources")
    resume_job(parent / "expected")
    run_to_checkpoint(parent / "early", parent, 8)
    run_to_checkpoint(shutil.copytree(parent / "early", parent / "late"), parent, 18)
    finish_job(shutil.copytree(parent / "late", parent / "finished"))
    return parent


@pytest.fixture
def directory(sources, tmp_path):
    return create_launcher_directory(sources / "expected", tmp_path)


def receive_checkpoint(copy, source_directory, attempt_id="attempt"):
    source = LocalSource(source_directory, attempt_id)
    assert copy.receive_checkpoint(source, lambda: None)
    return source.byte_counts


def receive_result(copy, source_directory):
    copy.stage_result(source := LocalSource(source_directory))
    return source.byte_counts


def count_bytes(directory, pattern):
    return sum(path.stat().st_size for path in directory.glob(pattern))


def sum_counts(byte_counts, prefix):
    return sum(count for name, count in byte_counts.items() if name.startswith(prefix))


def assert_same_files(directory, expected_directory):
    actual, expected = (
        {path.relative_to(root): content for path, content in read_files(root).items()}
        for root in (directory, expected_directory)
    )
    names = actual.keys() | expected.keys()
    assert [
        name for name in names if actual.get(name) != expected.get(name) and name.name[0] != "."
    ] == []
    assert not (directory / ".orbitsplit-staging").exists()


def flip_bit(path, offset=10):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def truncate_file(path):
    os.truncate(path, path.stat().st_size // 2)


def flip_bit_silently(path, offset=10):
    status = path.stat()
    flip_bit(path, offset)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize("is_restarted", [False, True])
def test_each_byte_is_sent_once(sources, directory, monkeypatch, is_restarted):
    monkeypatch.setattr(file_pieces, "MAX_PIECE_BYTE_COUNT", 1000)
    copy, byte_counts, finished = RecordCopy(directory), Counter(), sources / "finished"
    for receive, name in ((receive_checkpoint, "early"), (receive_checkpoint, "late")):
        byte_counts += receive(copy, sources / name)
        copy = RecordCopy(directory) if is_restarted else copy
    built_byte_count = count_bytes(directory, "checkpoints/copy/disks/*")
    disk_count = len(list(directory.glob("checkpoints/copy/disks/*")))
    byte_counts += receive_result(copy, finished)
    assert install_result(directory)
    assert_same_files(directory, finished)
    for parent in ("versions", "audit", "history", "links"):
        assert sum_counts(byte_counts, parent) == count_bytes(finished, f"{parent}/*")
    assert byte_counts["contacts.partial.csv"] > 0
    assert sum_counts(byte_counts, "contacts.") == count_bytes(finished, "contacts.csv")
    assert built_byte_count > 3 * 15 * count_bytes(finished, "versions/000001.safetensors")
    unsent_byte_count = count_bytes(finished, "nodes/*/*") - sum_counts(byte_counts, "nodes")
    assert unsent_byte_count == built_byte_count - disk_count * 8192  # without the roots


def test_installation_reads_no_received_file(sources, directory, monkeypatch):
    receive_checkpoint(copy := RecordCopy(directory), sources / "late")
    receive_result(copy, sources / "finished")
    hashed_paths, hash_file = [], files.hash_file
    monkeypatch.setattr(
        files, "hash_file", lambda path: hashed_paths.append(path) or hash_file(path)
    )
    assert install_result(directory)
    assert hashed_paths == []
    assert RecordChecker(directory).list_defects() == set()


def test_moved_job_adds_only_what_is_new(sources, directory, tmp_path):
    receive_checkpoint(copy := RecordCopy(directory), sources / "early")
    restore_checkpoint_copy(moved := shutil.copytree(directory, tmp_path / "moved"))
    assert (moved / "contacts.partial.csv").exists()
    run_to_checkpoint(moved, sources, 18)
    byte_counts = receive_checkpoint(copy, moved, "second")
    numbers = {int(name[9:15]) for name in byte_counts if name.startswith("versions/")}
    assert numbers == set(range(9, 19))
    assert 0 < byte_counts["history/reader.log"] < count_bytes(moved, "history/reader.log")
    finish_job(moved)
    assert sum_counts(receive_result(copy, moved), "nodes") < count_bytes(moved, "nodes/*/*")
    assert install_result(directory)
    assert_same_files(directory, moved)
    assert_same_record(directory, sources / "expected")


def test_continued_job_sends_none_of_the_launchers_versions(sources, tmp_path):
    directory = shutil.copytree(sources / "early", tmp_path / "launcher")
    byte_counts = receive_checkpoint(copy := RecordCopy(directory), sources / "late")
    assert (
        min(name for name in byte_counts if name.startswith("versions/")) == "versions/000009.json"
    )
    restore_checkpoint_copy(restored := shutil.copytree(directory, tmp_path / "restored"))
    assert len(load_run(restored).manifests) == 19
    receive_result(copy, sources / "finished")
    assert install_result(directory)
    assert_same_files(directory, sources / "finished")


def test_attempt_with_other_records_replaces_them(sources, directory, tmp_path):
    run_until_killed(other := tmp_path / "other", 1200, [1100], overrides=[*SETTINGS, "seed=77"])
    receive_checkpoint(copy := RecordCopy(directory), other, "other")
    receive_checkpoint(copy, sources / "late")
    assert len(list(directory.glob("checkpoints/copy/*/run.json"))) == 1
    restore_checkpoint_copy(directory)
    assert len(load_run(directory).manifests) == 19
    assert_same_record(resume_job(directory).path, sources / "expected")


@pytest.mark.parametrize("damage", [flip_bit, flip_bit_silently, os.unlink, truncate_file])
@pytest.mark.parametrize(
    "pattern", ["*/versions/000002.*", "*/audit/000002.*", "*/history/reader.log", "disks/*"]
)
def test_result_replaces_what_the_launcher_has_lost(sources, directory, pattern, damage):
    receive_checkpoint(copy := RecordCopy(directory), sources / "late")
    paths = list(directory.glob(f"checkpoints/copy/{pattern}"))
    assert paths
    for path in paths:
        damage(path, 9000) if damage is flip_bit and "disks" in pattern else damage(path)
    receive_result(copy, sources / "finished")
    assert install_result(directory)
    assert_same_files(directory, sources / "finished")


def flip_bits_on_device(copy, directory, pattern):
    """A device's error sets no change time."""
    paths = list(directory.glob(f"checkpoints/copy/{pattern}"))
    assert paths
    for path in paths:
        flip_bit_silently(path, 9000 if "disks" in pattern else 10)
        for digests in (copy._digests, copy._disks.digests):
            digests.add_link(str(path), str(path))


@pytest.mark.parametrize(
    "pattern", ["*/versions/000002.*", "*/audit/000002.*", "*/history/reader.log", "disks/*"]
)
def test_result_replaces_a_bit_that_the_device_has_flipped(sources, directory, pattern):
    receive_checkpoint(copy := RecordCopy(directory), sources / "late")
    flip_bits_on_device(copy, directory, pattern)
    receive_result(copy, sources / "finished")
    assert install_result(directory)
    assert_same_files(directory, sources / "finished")


def test_results_that_wait_delay_only_for_the_unique_records(sources, directory, monkeypatch):
    receive_checkpoint(copy := RecordCopy(directory), sources / "late")
    for pattern in ("*/versions/*", "*/audit/*", "*/history/*", "*/links/*", "*/run.json"):
        flip_bits_on_device(copy, directory, pattern)
    monkeypatch.setattr(record_copy, "_waiting_copies", {object()})
    receive_result(copy, sources / "finished")
    assert copy._disks.digests.miss_count == 0
    assert install_result(directory)
    assert_same_files(directory, sources / "finished")


def test_results_that_wait_replace_a_flipped_bit_of_an_archive(sources, directory, monkeypatch):
    receive_checkpoint(copy := RecordCopy(directory), sources / "late")
    flip_bits_on_device(copy, directory, "disks/*")
    monkeypatch.setattr(record_copy, "_waiting_copies", {object()})
    receive_result(copy, sources / "finished")
    assert install_result(directory)
    monkeypatch.setattr(record_copy, "_waiting_copies", set())
    copy.repair_result(LocalSource(sources / "finished"))
    assert_same_files(directory, sources / "finished")


def test_repair_leaves_a_file_that_has_changed_since_the_result(sources, directory, monkeypatch):
    receive_checkpoint(copy := RecordCopy(directory), sources / "late")
    monkeypatch.setattr(record_copy, "_waiting_copies", {object()})
    receive_result(copy, sources / "finished")
    install_result(directory)
    (path := directory / min(copy.unread_files)).write_bytes(b"another attempt's")
    monkeypatch.setattr(record_copy, "_waiting_copies", set())
    copy.repair_result(source := LocalSource(sources / "finished"))
    assert (path.read_bytes(), source.byte_counts) == (b"another attempt's", {})


@pytest.mark.parametrize("pattern", ["*/versions/000015.safetensors", "*.state"])
def test_damaged_copy_restores_an_earlier_checkpoint(
    sources, directory, tmp_path, monkeypatch, pattern
):
    monkeypatch.setattr(checkpoint_retention, "MIN_SPAN_LENGTH", 8)
    receive_checkpoint(RecordCopy(directory), sources / "late")
    flip_bit(next(directory.glob(f"checkpoints/copy/{pattern}")), 200)
    worker = shutil.copytree(directory, tmp_path / "worker")
    sent_names = _list_copied_files(directory, has_start_points=True)
    for path in list(filter(Path.is_file, worker.glob("checkpoints/**/*"))):
        if str(path.relative_to(worker)) not in sent_names:
            path.unlink()
    restore_checkpoint_copy(worker)
    assert len(list(worker.glob("versions/*.json"))) == 9
    assert_same_record(resume_job(worker).path, sources / "expected")


def test_worker_continues_from_its_own_files(sources, directory, tmp_path):
    receive_checkpoint(copy := RecordCopy(directory), sources / "early")
    retained = shutil.copytree(sources / "late", tmp_path / "retained")
    expected_files, name = read_files(retained), layout.find_last_checkpoint(retained)
    (tmp_path / "worker").mkdir()
    worker = create_launcher_directory(directory, tmp_path / "worker")
    assert link_checkpoint(sources / "early", worker, name) == ""
    assert link_checkpoint(retained, worker, name) == name
    restore_checkpoint_copy(worker)
    finish_job(worker)
    assert (worker / "versions/000018.json").samefile(retained / "versions/000018.json")
    assert read_files(retained) == expected_files
    receive_result(copy, worker)
    assert install_result(directory)
    assert_same_record(directory, sources / "expected")


def test_worker_links_no_damaged_checkpoint(sources, directory, tmp_path):
    retained = shutil.copytree(sources / "late", tmp_path / "retained")
    flip_bit(retained / "versions/000015.safetensors")
    assert link_checkpoint(retained, directory, layout.find_last_checkpoint(retained)) == ""
    assert not (directory / "checkpoints").exists()


def test_restarted_job_reads_no_file_of_the_copy(sources, directory):
    receive_checkpoint(former := RecordCopy(directory), sources / "early")
    copy = RecordCopy(directory, former)
    receive_checkpoint(copy, sources / "late", "second")
    assert copy._digests.miss_count == copy._disks.digests.miss_count == 0


def test_ended_attempt_builds_no_archive(sources, directory):
    source = LocalSource(sources / "late")
    assert RecordCopy(directory).receive_checkpoint(source, lambda: None, is_last=True)
    assert not list(directory.glob("checkpoints/copy/disks/*"))


def create_remote_job(directory, source_directory, delete_files):
    """Return a job whose transfers call `delete_files` before each batch, and its attempt."""

    class DeletingSource(LocalSource):
        def read_pieces(self, pieces):
            for batch in super().read_pieces(pieces):
                delete_files()
                yield batch

    def start_download(*arguments):
        source = DeletingSource(source_directory)
        source.lock_directory = RemoteJob._start_download(job, *arguments).lock_directory
        return source

    task = Task(kind="job", directory=str(directory), cache_directory="", hang_timeout_s=1)
    job = RemoteJob(JobRequest(task, False, "session", "", None), Mock(), {}, None)
    job._start_download = start_download
    return job, Attempt("worker")


def delete_once(directory, pattern):
    """Return a function that deletes the first match, and the list that gets its path."""

    def delete_file():
        if not deleted_paths:
            deleted_paths.extend(sorted(directory.glob(pattern))[:1])
            for path in deleted_paths:
                path.unlink()

    deleted_paths = []
    return delete_file, deleted_paths


def test_deletion_during_a_checkpoints_transfer_costs_a_repetition(sources, directory):
    delete_file, deleted_paths = delete_once(directory, "checkpoints/copy/*/history/*.log")
    job, attempt = create_remote_job(directory, sources / "late", delete_file)
    with pytest.raises(InterruptedError):
        job._copy_checkpoint(attempt, Mock(), "attempt")
    assert deleted_paths and job._copy_checkpoint(attempt, Mock(), "attempt")
    restore_checkpoint_copy(directory)
    assert len(load_run(directory).manifests) == 19


@pytest.mark.parametrize("pattern", ["history/reader.log", "nodes/*/node.store"])
def test_deletion_during_a_results_transfer_costs_a_repetition(sources, directory, pattern):
    receive_checkpoint(RecordCopy(directory), sources / "late")
    delete_file, deleted_paths = delete_once(directory, f".orbitsplit-staging/{pattern}")
    job, attempt = create_remote_job(directory, sources / "finished", delete_file)
    job._receive_result(attempt, Mock(), "attempt", TaskResult(task=job.task, outcome="completed"))
    assert deleted_paths and install_result(directory)
    assert_same_files(directory, sources / "finished")


def test_deletion_before_the_installation_restarts_the_job(sources, directory):
    receive_checkpoint(copy := RecordCopy(directory), sources / "late")
    receive_result(copy, sources / "finished")
    next(directory.glob("checkpoints/copy/*/versions/000002.json")).unlink()
    with pytest.raises(RestartError, match=r"000002\.json"):
        install_result(directory)


def test_result_replaces_a_file_that_the_device_cannot_read(sources, directory, monkeypatch):
    """The error appears only once the page cache lacks the file."""

    def evict_pages(descriptor, offset, byte_count, advice):
        if os.fstat(descriptor).st_ino == inode and advice == os.POSIX_FADV_DONTNEED:
            raise OSError(errno.EIO, "Input/output error")

    receive_checkpoint(copy := RecordCopy(directory), sources / "late")
    inode = next(directory.glob("checkpoints/copy/*/audit/000002.*")).stat().st_ino
    monkeypatch.setattr(os, "posix_fadvise", evict_pages)
    assert sum_counts(receive_result(copy, sources / "finished"), "audit/000002.")
    assert install_result(directory)
    assert_same_files(directory, sources / "finished")


def test_no_flipped_bit_changes_a_saved_state(sources, directory):
    receive_checkpoint(RecordCopy(directory), sources / "early")
    path, expected = read_saved_state(directory)
    content = path.read_bytes()
    fields_offset = content.rindex(b"byte_counts") - 1
    for offset in (*range(80), *range(fields_offset, len(content))):
        flip_bit(path, offset)
        assert read_saved_state(directory) in (None, (path, expected)), offset
        path.write_bytes(content)


@pytest.mark.parametrize("damage", [os.unlink, truncate_file, flip_bit_silently])
@pytest.mark.parametrize("is_same_attempt", [False, True])
@pytest.mark.parametrize(
    "pattern", ["history/reader.log", "versions/000002.s*", "audit/000002.*", "checksums.sha256"]
)
def test_next_or_ended_attempt_repairs_the_copy(
    sources, directory, pattern, is_same_attempt, damage
):
    receive_checkpoint(copy := RecordCopy(directory), sources / "early")
    damage(next(directory.glob(f"checkpoints/copy/*/{pattern}")))
    source = LocalSource(sources / "late", "attempt" if is_same_attempt else "second")
    assert copy.receive_checkpoint(source, lambda: None, is_last=is_same_attempt)
    restore_checkpoint_copy(directory)
    assert len(load_run(directory).manifests) == 19


@pytest.mark.parametrize(
    "pattern", ["*/history/reader.log", "*/versions/000002.s*", "*/checksums.sha256", "*.state"]
)
def test_same_checkpoint_repairs_the_copy(sources, directory, pattern):
    receive_checkpoint(RecordCopy(directory), sources / "early")
    source = LocalSource(sources / "early")
    assert not RecordCopy(directory).receive_checkpoint(source, lambda: None, is_last=True)
    truncate_file(next(directory.glob(f"checkpoints/copy/{pattern}")))
    assert RecordCopy(directory).receive_checkpoint(source, lambda: None, is_last=True)
    restore_checkpoint_copy(directory)
    assert len(load_run(directory).manifests) == 9


def test_move_reads_no_file_of_the_copy(sources, directory, tmp_path):
    receive_checkpoint(copy := RecordCopy(directory), sources / "early")
    moved = shutil.copytree(sources / "late", tmp_path / "moved")
    (moved / "contacts.partial.csv").unlink()  # so that the tree is replaced
    receive_checkpoint(copy, moved, "second")
    copy.receive_checkpoint(LocalSource(moved, "second"), lambda: None, is_last=True)
    assert copy._digests.miss_count == 0


@pytest.mark.parametrize("offset", [10, 9000, -5000])
@pytest.mark.parametrize("pattern", ["history/relay-0.log", "nodes/*/node.store"])
def test_damaged_result_leaves_the_last_checkpoint(sources, directory, tmp_path, pattern, offset):
    receive_checkpoint(copy := RecordCopy(directory), sources / "late")
    worker = shutil.copytree(sources / "finished", tmp_path / "worker")
    path = max(worker.glob(pattern), key=os.path.getsize)
    flip_bit(path, offset if "nodes" in pattern else 10 if offset == 10 else -1)
    receive_result(copy, worker)
    with pytest.raises(RestartError, match=f"lacks an intact {pattern[:6]}"):
        install_result(directory)
    restore_checkpoint_copy(directory)
    assert len(load_run(directory).manifests) == 19
    assert_same_record(resume_job(directory).path, sources / "expected")


@pytest.mark.parametrize("batch_count", [0, 1, 4])
def test_interrupted_transfer_leaves_the_former_checkpoint(
    sources, directory, tmp_path, batch_count
):
    class InterruptedSource(LocalSource):
        def read_pieces(self, pieces):
            batches = super().read_pieces(pieces)
            yield from (next(batches) for _ in range(batch_count))
            raise OSError("lost")

    receive_checkpoint(copy := RecordCopy(directory), sources / "early")
    with pytest.raises(OSError, match="lost"):
        copy.receive_checkpoint(InterruptedSource(sources / "late"), lambda: None)
    restore_checkpoint_copy(restored := shutil.copytree(directory, tmp_path / "restored"))
    assert len(load_run(restored).manifests) == 9
    receive_checkpoint(copy, sources / "late")
    receive_result(copy, sources / "finished")
    assert install_result(directory)
    assert_same_files(directory, sources / "finished")


def test_file_that_changes_after_its_listing_is_refused(sources, directory, tmp_path):
    class ChangingSource(LocalSource):
        def read_pieces(self, pieces):
            flip_bit(self.directory / "versions/000001.safetensors")
            return super().read_pieces(pieces)

    source = ChangingSource(shutil.copytree(sources / "early", tmp_path / "worker"))
    with pytest.raises(OSError, match="has changed since it was listed"):
        RecordCopy(directory).receive_checkpoint(source, lambda: None)
    assert count_copied_versions(directory) == 0


def test_linked_copy_of_the_run_is_left_unchanged(sources, directory, tmp_path):
    receive_checkpoint(RecordCopy(directory), sources / "early")
    linked = shutil.copytree(directory, tmp_path / "linked", copy_function=os.link)
    expected = read_files(linked)
    receive_checkpoint(copy := RecordCopy(directory), sources / "late")
    receive_result(copy, sources / "finished")
    install_result(directory)
    assert read_files(linked) == expected


def test_one_thread_at_a_time_writes_checkpoints(sources, directory, monkeypatch):
    def count_writers(self, path, *arguments):
        writing_paths.add(path)
        time.sleep(0.001)  # It releases the GIL, like a system call.
        writer_counts.append(len(writing_paths))
        writing_paths.remove(path)
        finish_append(self, path, *arguments)

    def copy_checkpoint(index):
        source = shutil.copytree(sources / "early", directory.parent / f"worker-{index}")
        copy = RecordCopy(shutil.copytree(directory, directory.parent / f"job-{index}"))
        return copy.receive_checkpoint(LocalSource(source), lambda: None)

    writing_paths, writer_counts, finish_append = set(), [], RangeDigests.finish_append
    monkeypatch.setattr(RangeDigests, "finish_append", count_writers)
    with ThreadPoolExecutor(4) as threads:
        assert all(threads.map(copy_checkpoint, range(4)))
    assert max(writer_counts) == 1
