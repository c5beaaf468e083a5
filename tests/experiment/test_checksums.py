"""Each of a job's files is checked against its writer's checksum before it is complete or sent."""

import os
import shutil
from unittest.mock import Mock

import pytest
from tests.cli.conftest import start_command  # noqa: F401
from tests.experiment import interruptions
from tests.experiment.interruptions import SCENARIO_PATH, assert_same_record, run_until_killed
from tests.experiment.releases import unpack_directory
from tests.experiment.test_received_records import damage_files
from tests.experiment.transfers import SETTINGS_NAMES, store_checkpoint

from orbitsplit import load_run, run_job
from orbitsplit.backends.host_files import LogFiles
from orbitsplit.experiment.job.continuation.checkpoint_copy import read_update
from orbitsplit.experiment.job.continuation.received_records import find_result_defect
from orbitsplit.experiment.job.saved_verdict import load_saved_verdict
from orbitsplit.records.checksums import RecordChecker
from orbitsplit.records.events import TrainingStopped
from orbitsplit.records.log import LogWriter
from orbitsplit.records.machine import MachineIdentity, record_machine, summarize_machine_record

PAYLOADS = ["record.payloads=true"]


def run_tiny_job(directory, overrides=(), **options):
    return run_job(
        SCENARIO_PATH, directory, overrides=overrides, process_limit=1, report=False, **options
    )


def flip_bit(path, offset=None):
    with path.open("r+b") as stream:
        offset = path.stat().st_size // 2 if offset is None else offset
        os.pwrite(stream.fileno(), bytes([os.pread(stream.fileno(), 1, offset)[0] ^ 1]), offset)


def truncate_file(path):
    os.truncate(path, path.stat().st_size // 2)


def flip_disk_values(path):
    for offset in range(8192, path.stat().st_size, 4096):
        flip_bit(path, offset)


@pytest.fixture(scope="module")
def complete_directory(tmp_path_factory):
    return run_tiny_job(tmp_path_factory.mktemp("complete") / "run", PAYLOADS).path


@pytest.fixture(scope="module")
def killed_directory(complete_directory):
    time_s = load_run(complete_directory).read_commit_times_s()[4] + 1
    directory = complete_directory.with_name("killed")
    run_until_killed(directory, time_s + 200, [time_s], overrides=PAYLOADS)
    return directory


@pytest.mark.parametrize("damage", [flip_bit, truncate_file, os.unlink])
def test_result_with_any_damaged_file_is_refused(complete_directory, tmp_path, damage):
    result = shutil.copytree(complete_directory, tmp_path / "result")
    assert find_result_defect(tmp_path / "absent", result) is None
    unchecked_names = (*SETTINGS_NAMES, "status.json", "verdict.json", "checkpoints")
    paths = {  # one for each directory and kind
        (path.parent.name.partition("-")[0], path.name.rstrip("0123456789.log")[-12:]): path
        for path in sorted(result.rglob("*"))
        if path.is_file() and path.stat().st_size
        if path.relative_to(result).parts[0] not in unchecked_names
    }
    assert {"metrics.csv", "contacts.csv", "node.store"} < {path.name for path in paths.values()}
    for path in paths.values():
        content = path.read_bytes()
        damage(path)
        assert find_result_defect(tmp_path / "absent", result), path
        path.write_bytes(content)


@pytest.mark.parametrize("damage", [flip_bit, os.unlink])
@pytest.mark.parametrize("name", ["versions/000002.safetensors", "history/reader.log", "run.json"])
def test_result_must_have_the_job_that_it_supersedes(complete_directory, tmp_path, name, damage):
    stored, result = (shutil.copytree(complete_directory, tmp_path / role) for role in "ab")
    shutil.copytree(stored, result / "superseded/1")
    assert find_result_defect(stored, result) is None
    damage(result / "superseded/1" / name)
    assert find_result_defect(stored, result) == f"lacks an intact {name} in superseded/1"
    damage(stored / name)
    assert find_result_defect(stored, result) is None


def test_defect_that_the_job_already_has_is_no_loss(complete_directory, tmp_path):
    stored = shutil.copytree(complete_directory, tmp_path / "stored")
    damage_files(stored, "audit/*", None)
    result = shutil.copytree(stored, tmp_path / "result")
    assert find_result_defect(stored, result) is None
    flip_bit(result / "metrics.csv")
    assert find_result_defect(stored, result) == "lacks an intact metrics.csv"


@pytest.mark.parametrize("name", ["history/reader.log", "versions/000001.safetensors"])
def test_earlier_format_is_checked_by_its_own_checksums(tmp_path, name):
    directory = unpack_directory(5, "finished", tmp_path / "run")
    assert RecordChecker(directory).list_defects() == set()
    flip_bit(directory / name)
    assert RecordChecker(directory).list_defects() == {name}


def test_damaged_verdict_is_not_current(complete_directory, tmp_path):
    path = shutil.copytree(complete_directory, tmp_path / "run") / "verdict.json"
    assert load_saved_verdict(path.parent)["passed"]
    path.write_text(path.read_text().replace("P1", "P0"))
    assert load_saved_verdict(path.parent) is None


@pytest.mark.parametrize(
    "pattern",
    [
        *("history/reader.log", "links/satellite-0.log", "run.json", "versions/000002.json"),
        *("audit/000002.*", "payloads/by-digest/*", "checkpoints/0*/index", "checkpoints/blobs/*"),
        "machine.json",
    ],
)
def test_damaged_checkpoint_is_not_copied(killed_directory, tmp_path, pattern):
    directory = shutil.copytree(killed_directory, tmp_path / "run")
    record_machine(directory, MachineIdentity("cpu", "build", "digest"))
    assert read_update(directory, {}, "", lambda *_: None) and store_checkpoint(directory)
    for path in directory.glob(pattern):
        flip_bit(path, 20 if pattern == "machine.json" else 10)  # It stays valid JSON.
    assert read_update(directory, {}, "", lambda *_: None) is None
    assert store_checkpoint(directory) is None


@pytest.mark.parametrize(
    ("name", "damage"),
    [
        ("metrics.csv", truncate_file),
        ("metrics.csv", flip_bit),
        ("run.json", truncate_file),
        ("machine.json", lambda path: flip_bit(path, path.read_bytes().index(b'"cpu":"') + 7)),
        ("history/reader.log", flip_bit),
        ("history/sensors-0.log", flip_bit),
        ("audit/000001.safetensors", flip_bit),
        ("versions/000001.safetensors", flip_bit),
    ],
)
def test_local_job_repeats_what_was_damaged(
    complete_directory,
    tmp_path,
    start_command,  # noqa: F811
    version_gate,
    name,
    damage,
):
    version_gate.allow_versions(4)
    directory = tmp_path / "run"
    command = start_command(
        *("run", SCENARIO_PATH, "--output", directory, "--processes=1", "--no-report"),
        *("--set", *PAYLOADS, "--set=runtime.checkpoint_interval_s=0.5"),
        environment=version_gate.environment,
    )
    command.wait_until(version_gate.blocked_path.exists)
    damage(directory / name)
    version_gate.allow_versions()
    command.expect_exit(0)
    assert_same_record(directory, complete_directory)
    assert RecordChecker(directory).list_defects() == set()


def test_worker_publishes_no_damaged_machine_record(tmp_path, monkeypatch):
    tasks, worker = pytest.importorskip("orbitsplit.experiment.sweep.cluster.tasks"), Mock()
    monkeypatch.setattr(tasks.distributed, "get_worker", lambda: worker)
    monkeypatch.setattr(tasks, "_callers", {"session": ("key", None)})
    record_machine(tmp_path, MachineIdentity("cpu", "build", "digest"))
    publisher = tasks._ProgressPublisher("session", "id", tmp_path)
    for is_intact in (True, False):
        publisher.publish_progress(is_computed=False)
        assert (b"machine.json" in worker.log_event.call_args.args[1]) == is_intact
        flip_bit(tmp_path / "machine.json")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other file has the machines")
def test_resume_does_not_trust_a_damaged_machine_record(tmp_path):
    record_machine(tmp_path, identity := MachineIdentity("cpu", "build", "digest"))
    flip_bit(tmp_path / "machine.json", 20)
    record_machine(tmp_path, identity)
    assert not summarize_machine_record(tmp_path)["digests_may_differ"]


@pytest.mark.parametrize("later_count", [0, 2])
def test_log_that_lost_whole_frames_is_damaged(tmp_path, later_count):
    with LogWriter(path := tmp_path / "events.log") as writer:
        writer.write([TrainingStopped(1, "max_time")])
        byte_count = path.stat().st_size
        writer.write([TrainingStopped(2, "max_time")])
        os.truncate(path, byte_count)
        for _ in range(later_count):
            writer.write([TrainingStopped(3, "max_time")])
    assert RecordChecker(tmp_path).list_defects() == {"events.log"}


# The log loses the end of its last frame just before a checkpoint measures it. No sync covers that frame.
TRUNCATING_JOB = """
import os
from orbitsplit.experiment.job.durability import LogSyncer

def truncate_and_measure(self, measure_frames=LogSyncer.measure_frames):
    path = self._directory / {name!r}
    os.truncate(path, path.stat().st_size - 1)
    return measure_frames(self)

LogSyncer.measure_frames = truncate_and_measure
LogSyncer.advance_watermark = lambda *_: None
"""


@pytest.mark.parametrize(
    ("name", "process_limit"),
    [
        *(("links/satellite-0.log", limit) for limit in (1, 4)),
        *((name, 1) for name in ("history/sensors-0.log", "history/reader.log", "events.log")),
        ("links/availability.log", 1),
    ],
)
def test_no_job_continues_from_a_checkpoint_of_a_truncated_log(
    complete_directory, tmp_path, monkeypatch, name, process_limit
):
    source = TRUNCATING_JOB.format(name=name) + interruptions.KILLED_JOB
    monkeypatch.setattr(interruptions, "KILLED_JOB", source)
    time_s, directory = load_run(complete_directory).read_commit_times_s()[3] + 1, tmp_path / "run"
    run_until_killed(
        directory, time_s + 1, [time_s], overrides=PAYLOADS, process_limit=process_limit
    )
    assert (directory / "checkpoints").exists()
    run_tiny_job(directory, PAYLOADS, resume=True)
    assert_same_record(directory, complete_directory)


def test_log_that_was_truncated_while_it_was_closed_is_damaged(tmp_path):
    files = LogFiles(tmp_path, open_limit=1)
    for name in ("events.log", "other.log"):
        files.get_writer(name).write([TrainingStopped(1, "max_time")])
    os.truncate(tmp_path / "events.log", 0)
    files.get_writer("events.log").write([TrainingStopped(2, "max_time")])
    files.close()
    assert RecordChecker(tmp_path).list_defects() == {"events.log"}


def test_disk_of_an_interrupted_job_is_checked_by_its_extents(killed_directory, tmp_path):
    directory = shutil.copytree(killed_directory, tmp_path / "run")
    assert RecordChecker(directory).list_defects() == set()
    path = max(directory.glob("nodes/satellite-*/node.store"), key=os.path.getsize)
    flip_disk_values(path)
    assert RecordChecker(directory).list_defects() == {str(path.relative_to(directory))}
