"""A resume of records that are of different times or jobs gives the job's own result, or the cause."""

import os
import shutil

import msgspec
import pytest
from msgspec.structs import replace
from tests.disk_damage import flip_bit
from tests.experiment.interruptions import (
    SCENARIO_PATH,
    assert_same_record,
    list_checkpoint_paths,
    read_versions,
    run_until_killed,
)
from tests.experiment.releases import read_file_states, resume_run, unpack_directory

from orbitsplit import InputError, load_run, run_job
from orbitsplit.backends.node_disk import NodeDisk
from orbitsplit.backends.recovery import list_satellite_disks
from orbitsplit.errors import JobError
from orbitsplit.experiment.job.checkpoint_store import CheckpointStore
from orbitsplit.experiment.job.continuation.replay import prepare_resume
from orbitsplit.experiment.job.durability import LogSyncer
from orbitsplit.protocol.consensus.record import encode, prefix_digest
from orbitsplit.protocol.stored import format_blob_key
from orbitsplit.records.checksums import RecordChecker, read_checksums, write_record
from orbitsplit.records.events import ReaderAdopted, SensorAvailability
from orbitsplit.records.files import hash_file
from orbitsplit.records.log import encode_frame, read_frames, read_rows
from orbitsplit.records.watermark import UNKNOWN_BOOT_ID, read_final_watermark, read_watermark
from orbitsplit.simulation.cold_start import find_highest_record
from orbitsplit.verify import verify_run

OVERRIDES = {"model.conv_channels": [4, 8], "model.local": ["3"], "faults": []}
# Another job's, in which no relay could ever train. It is longer than this job's log.
FOREIGN_LOG = encode_frame([SensorAvailability(0, 10**9, [], [], [], [])]) * 1000
DAMAGED_PATTERNS = ["links/satellite-*", "links/availability*", "history/sensors-*"]


def resume_job(directory, overrides=()):
    options = {"process_limit": 1, "report": False}
    return run_job(
        SCENARIO_PATH, directory, overrides=OVERRIDES | dict(overrides), resume=True, **options
    )


@pytest.fixture(scope="module")
def stages(tmp_path_factory):
    """Return a directory with one job as it was `early` and `late`, and when it was `complete`."""
    root = tmp_path_factory.mktemp("stages")
    run_until_killed(root / "early", 900, [500], overrides=OVERRIDES)
    run_until_killed(root / "late", 1700, [500, 1300], overrides=OVERRIDES)
    resume_job(root / "complete")
    return root


def mix_stages(stages, directory, early_names=()):
    shutil.copytree(stages / "late", directory)
    copy_entries(stages / "early", directory, early_names)
    return directory


def request_cold_start(directory):
    (directory / "before-replay").mkdir()
    (directory / "before-replay/divergence.txt").write_text("the replay differs")


def prepare_cold_start(directory):
    request_cold_start(directory)
    return prepare_resume(directory, CheckpointStore(directory), is_in_sweep=False)


@pytest.mark.parametrize(
    "early_names",
    [
        ["audit"],
        ["audit", "checksums.sha256", "clock.json", "events.log", "history", "links"],
        ["links", "nodes", "versions", "watermark.json", "written-lengths"],
    ],
    ids=["audit", "ascending", "descending"],
)
def test_copy_of_a_live_run_resumes_to_the_jobs_result(stages, tmp_path, early_names):
    directory = mix_stages(stages, tmp_path / "run", early_names)
    assert resume_job(directory).verdict.passed
    assert_same_record(directory, stages / "complete")


@pytest.mark.parametrize(
    ("early_names", "cause"),
    [
        (["clock.json"], "clock.json is older than nodes/"),
        (["clock.json", "nodes"], "clock.json is older than events.log"),
    ],
)
def test_cold_start_refuses_records_of_different_times(stages, tmp_path, early_names, cause):
    directory = mix_stages(stages, tmp_path / "run", early_names)
    with pytest.raises(JobError, match=cause):
        prepare_cold_start(directory)
    assert read_versions(directory) == read_versions(stages / "late")


def copy_entries(source, directory, names):
    for name in names:
        if (source / name).is_dir():
            shutil.rmtree(directory / name)
            shutil.copytree(source / name, directory / name)
        else:
            shutil.copy(source / name, directory / name)


@pytest.mark.parametrize("format_version", [5, 6])
@pytest.mark.parametrize(
    ("limit", "raised_limit"),
    [
        ({}, {"stop.max_versions": 5}),
        ({}, {"stop.max_versions": 8}),
        ({"stop.max_time_s": 600}, {"stop.max_time_s": 1500}),
    ],
)
def test_copy_with_raised_limits_and_the_former_stop_continues(
    tmp_path, format_version, limit, raised_limit
):
    """The copy missed `rewind.json`, which its listing preceded."""
    if format_version == 5 and not limit:
        unpack_directory(5, "finished", tmp_path / "run")
    else:
        resume_run(tmp_path / "run", limit)
    copy = shutil.copytree(tmp_path / "run", tmp_path / "copy")
    expected = resume_run(tmp_path / "run", raised_limit)
    copy_entries(expected.path, copy, ["inputs.json", "scenario.toml"])
    (copy / "summary.json").unlink()
    if format_version == 5 and limit:
        request_cold_start(copy)
    run = resume_run(copy, raised_limit)
    assert run.verdict.passed, run.verdict.format_text()
    assert run.summary["version_count"] == expected.summary["version_count"]
    if not limit:
        assert run.summary["final_digest"] == expected.summary["final_digest"]


@pytest.mark.parametrize("is_extension", [False, True])
def test_copy_during_which_the_job_ended_resumes_to_its_result(stages, tmp_path, is_extension):
    early, complete, overrides = stages / "early", stages / "complete", {}
    if is_extension:
        early, overrides = complete, {"stop.max_versions": load_run(complete).final_version + 4}
        complete = resume_job(shutil.copytree(early, tmp_path / "run"), overrides).path
    copy = shutil.copytree(complete, tmp_path / "copy")
    copy_entries(early, copy, ["audit", "checksums.sha256", "clock.json", "events.log"])
    run = resume_job(copy, overrides)
    assert run.verdict.passed, run.verdict.format_text()
    assert_same_record(copy, complete)


@pytest.mark.parametrize(
    "early_names", [["history", "links"], ["events.log", "history"], ["links"]]
)
def test_copy_with_the_final_clock_and_older_logs_is_named_incomplete(
    stages, tmp_path, early_names
):
    copy = shutil.copytree(stages / "complete", tmp_path / "copy")
    copy_entries(stages / "early", copy, early_names)
    verdict = resume_job(copy).verdict
    assert verdict.passed, verdict.format_text()
    assert any(check.unconfirmed_count for check in verdict.checks)
    assert all("incomplete copy" in check.detail for check in verdict.checks if check.applies)


@pytest.mark.parametrize(("name", "promise"), [("versions", "P1"), ("audit", "P2")])
def test_short_logs_withdraw_no_violation_of_a_whole_file(stages, tmp_path, name, promise):
    copy = shutil.copytree(stages / "complete", tmp_path / "copy")
    flip_bit(path := copy / name / "000002.safetensors", path.stat().st_size - 5)
    expected = verify_run(copy).get_check(promise).violations
    copy_entries(stages / "early", copy, ["events.log", "history"])
    check = verify_run(copy).get_check(promise)
    assert expected and check.violations == expected and check.violation_count == len(expected)
    assert set(expected).isdisjoint(check.unconfirmed)


def test_one_short_log_withdraws_no_violation(stages, tmp_path):
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    rows = [row for row in read_rows(directory / "history/reader.log") if row.version != 4]
    (directory / "history/reader.log").write_bytes(encode_frame(rows))
    check = verify_run(directory).get_check("P1")
    assert "version 4 is in versions/, but history/reader.log has no row of it" in check.violations
    assert "history/reader.log lost after the job's end" in check.detail


@pytest.mark.parametrize(
    "early_names",
    [["history", "links"], ["events.log"], ["versions", "watermark.json", "written-lengths"]],
    ids=["history", "events", "descending"],
)
def test_copy_with_older_logs_resumes_to_its_result_without_its_summary(
    stages, tmp_path, early_names
):
    copy = shutil.copytree(stages / "complete", tmp_path / "copy")
    copy_entries(stages / "early", copy, early_names)
    (copy / "summary.json").unlink()
    verdict = resume_job(copy).verdict
    assert verdict.passed, verdict.format_text()
    assert_same_record(copy, stages / "complete")


def test_cold_start_refuses_an_event_log_that_lacks_a_synced_fault(tmp_path):
    run_until_killed(directory := tmp_path / "run", 700, crash_s=200, overrides=OVERRIDES)
    (directory / "events.log").write_bytes(b"")
    with pytest.raises(JobError, match=r"events\.log is older than clock\.json"):
        prepare_cold_start(directory)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_only_a_cold_start_needs_an_intact_clock(stages, tmp_path, is_deleted):
    path = mix_stages(stages, tmp_path / "run") / "clock.json"
    if is_deleted:
        path.unlink()
    else:
        flip_bit(path, len('{"resume_us":1'))
    with pytest.raises(JobError, match=r"clock\.json"):
        prepare_cold_start(shutil.copytree(path.parent, tmp_path / "cold"))
    resume_job(path.parent)
    assert_same_record(path.parent, stages / "complete")


@pytest.mark.parametrize(
    "content", [FOREIGN_LOG, FOREIGN_LOG[:20], None], ids=["long", "short", "own"]
)
def test_cold_start_keeps_only_the_jobs_own_availability_log(stages, tmp_path, content):
    path = mix_stages(stages, tmp_path / "run") / "links/availability.log"
    expected = b"" if content else path.read_bytes()
    path.write_bytes(content or expected)
    assert prepare_cold_start(tmp_path / "run").cold_start_us
    assert path.read_bytes() == expected


def test_no_checkpoint_continues_another_jobs_availability_log(stages, tmp_path):
    """The foreign log has a frame that ends where the checkpoint's prefix does."""
    directory = mix_stages(stages, tmp_path / "run")
    (store := CheckpointStore(directory)).load_checkpoints()
    byte_count = store.checkpoints[-1].log_byte_counts["links/availability.log"]
    rows = ([ReaderAdopted(0, 0, bytes(size))] for size in range(byte_count))
    prefix = next(frame for frame in map(encode_frame, rows) if len(frame) == byte_count)
    (directory / "links/availability.log").write_bytes(prefix + FOREIGN_LOG)
    resume_job(directory)
    assert_same_record(directory, stages / "complete")


@pytest.mark.parametrize("has_lost_writes", [False, True])
def test_clock_shows_rows_that_were_lost_with_the_written_lengths(
    stages, tmp_path, has_lost_writes
):
    directory = mix_stages(stages, tmp_path / "run")
    if has_lost_writes:
        os.truncate(directory / "written-lengths", 16)
        os.truncate(directory / "history/relay-0.log", 0)
    prepare_cold_start(directory)
    assert (read_watermark(directory).boot_id == UNKNOWN_BOOT_ID) == has_lost_writes


def test_checkpoint_covers_no_torn_frame(tmp_path):
    (path := tmp_path / "history/relay-0.log").parent.mkdir()
    syncer, frame = LogSyncer(tmp_path, 0), encode_frame([ReaderAdopted(0, 0, bytes(32))])
    path.write_bytes(frame + frame[:-1])
    assert syncer.measure_frames() == {"history/relay-0.log": len(frame)}


def drop_payloads_on_aggregator(directory):
    """Store the next record on its disk alone, as when a write begins in the slot of the commit."""
    record = find_highest_record(list_satellite_disks(directory)).record
    stores = dict.fromkeys(map(format_blob_key, record.round.merged_payload_blobs))
    state = replace(record.round, merged_payload_blobs=())
    stores["record"] = prefix_digest(
        encode(replace(record, sequence=record.sequence + 1, round=state))
    )
    node_disk = NodeDisk(directory / f"nodes/satellite-{record.term.satellite}")
    node_disk.commit(stores, needs_sync=True)
    node_disk.release_descriptors()


def test_robust_version_that_was_not_saved_keeps_its_payloads_in_a_cold_start(tmp_path):
    overrides = OVERRIDES | {"strategy.aggregation": "median", "model.local": []}
    directory = tmp_path / "run"
    run_until_killed(directory, 9999, overrides=overrides, unsaved_version=2)
    drop_payloads_on_aggregator(directory)
    request_cold_start(directory)
    run = resume_job(directory, overrides)
    assert run.summary["cold_start_count"] == 1
    check = run.verdict.get_check("P2")
    assert check.passed and not [text for text in check.omissions if "payloads" in text]


def damage_file(path, damage):
    if damage == "flip":
        flip_bit(path, path.stat().st_size // 2)
    elif damage == "truncate":
        os.truncate(path, path.stat().st_size // 2)
    else:
        path.unlink()
        path.symlink_to("/proc/self/mem")  # A read at offset 0 fails with EIO.


@pytest.mark.parametrize("damage", ["flip", "truncate", "read_error"])
def test_resume_replaces_every_damaged_file_that_it_can_compute(stages, tmp_path, damage):
    directory = mix_stages(stages, tmp_path / "run")
    disk_path = max(directory.glob("nodes/satellite-*/*"), key=lambda path: path.stat().st_size)
    names = ["versions/000000.safetensors", "versions/000001.json", "audit/000002.safetensors"]
    paths = [directory / name for name in (*names, "metrics.csv", "written-lengths")]
    for path in (*paths, disk_path, list_checkpoint_paths(directory)[0] / "manifest"):
        damage_file(path, damage)
    assert resume_job(directory).verdict.passed
    assert_same_record(directory, stages / "complete")


@pytest.mark.parametrize("name", ["events.log", "checksums.sha256"])
def test_error_names_the_unreadable_file(stages, tmp_path, name):
    damage_file(mix_stages(stages, tmp_path / "run") / name, "read_error")
    with pytest.raises((OSError, InputError, JobError), match=name):
        resume_job(tmp_path / "run")


def test_cold_start_with_an_unreadable_disk_gets_its_verdict(stages, tmp_path):
    directory = mix_stages(stages, tmp_path / "run")
    disk_path = max(directory.glob("nodes/satellite-*/*"), key=lambda path: path.stat().st_size)
    damage_file(disk_path, "read_error")
    request_cold_start(directory)
    run = resume_job(directory)
    assert run.summary["cold_start_count"] == 1 and run.verdict.passed


def test_truncated_metrics_change_no_final_version_and_are_reported(stages, tmp_path):
    run = load_run(shutil.copytree(stages / "complete", tmp_path / "run"))
    damage_file(run.path / "metrics.csv", "truncate")
    assert run.final_version == 6 and verify_run(run.path).passed
    with pytest.raises(InputError, match=r"metrics\.csv differs from its SHA-256"):
        list(run.iterate_metrics())
    (run.path / "checksums.sha256").unlink()  # as before format 6
    with pytest.raises(InputError, match=r"metrics\.csv: it is truncated before version 6"):
        list(run.iterate_metrics())


def test_replay_needs_no_unreadable_log_of_sensors_or_links(stages, tmp_path, monkeypatch):
    monkeypatch.setattr("orbitsplit.experiment.job.durability.sync_paths", lambda paths: None)
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    for pattern in ("history/sensors-*.log", "links/satellite-*.log", "links/availability.log"):
        damage_file(min(directory.glob(pattern)), "read_error")
    assert prepare_resume(directory, CheckpointStore(directory), is_in_sweep=False).replay


def test_extension_with_a_damaged_event_log_changes_nothing(stages, tmp_path):
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    damage_file(directory / "events.log", "flip")
    states = read_file_states(directory)
    with pytest.raises(InputError, match=r"events\.log"):
        resume_job(directory, {"stop.max_versions": 8})
    assert read_file_states(directory) == states


@pytest.mark.parametrize(
    ("pattern", "damage"),
    [("clock.json", "truncate"), ("history/sensors-*", "flip"), ("links/satellite-*", "flip")],
)
def test_migration_that_would_fail_a_complete_job_changes_nothing(tmp_path, pattern, damage):
    directory = unpack_directory(5, "finished", tmp_path / "run")
    damage_file(path := max(directory.glob(pattern), key=os.path.getsize), damage)
    states = read_file_states(directory, "**/[!.]*")
    with pytest.raises(InputError, match=path.name):
        resume_run(directory, {"stop.max_versions": 8})
    assert read_file_states(directory, "**/[!.]*") == states


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the logs are synced at intervals")
def test_cold_start_after_a_power_loss_has_a_whole_verdict(stages, tmp_path):
    directory = mix_stages(stages, tmp_path / "run")
    name = "history/relay-0.log"
    os.truncate(directory / name, read_watermark(directory).byte_counts.get(name, 0))
    request_cold_start(directory)
    assert not resume_job(directory).verdict.get_check("P5").omissions


def test_recent_rows_that_a_disk_drops_with_their_length_are_no_violation(tmp_path):
    """The relay has sent its contribution since the last write of `clock.json`."""
    run_until_killed(directory := tmp_path / "run", 1490, overrides=OVERRIDES)
    (batch,) = read_frames(path := directory / "history/relay-0.log")
    os.truncate(path, batch.ends[-3])
    os.truncate(directory / "written-lengths", 16)
    request_cold_start(directory)
    assert resume_job(directory).verdict.passed


def drop_last_frames(directory, log_frame_count, record_frame_count):
    """Drop frames from the end of each relay's log, and from its entry in `written-lengths`."""
    with (directory / "written-lengths").open("r+b") as stream:
        for relay in range(6):
            (batch,) = read_frames(path := directory / f"history/relay-{relay}.log")
            os.truncate(path, batch.ends[-1 - log_frame_count])
            stream.seek(16 + 16 * relay)
            stream.write(batch.ends[-1 - record_frame_count].to_bytes(8, "little"))


@pytest.mark.parametrize("frame_count", [1, 2])
def test_length_that_is_over_one_frame_too_low_shows_a_loss(tmp_path, frame_count):
    """A kill between a log's write and that of its length leaves a difference of one frame."""
    run_until_killed(directory := tmp_path / "run", 1490, overrides=OVERRIDES)
    drop_last_frames(directory, 0, frame_count)
    prepare_cold_start(directory)
    assert (read_watermark(directory).boot_id == UNKNOWN_BOOT_ID) == (frame_count == 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no synced record covers the rows")
def test_recent_rows_that_all_logs_lose_with_their_lengths_are_no_violation(tmp_path):
    run_until_killed(directory := tmp_path / "run", 1490, overrides=OVERRIDES)
    drop_last_frames(directory, 2, 2)
    request_cold_start(directory)
    assert resume_job(directory).verdict.passed


@pytest.mark.parametrize("damage", ["flip", "read_error"])
def test_extension_whose_replay_fails_needs_no_clock(stages, tmp_path, damage):
    directories = [shutil.copytree(stages / "complete", tmp_path / name) for name in "ab"]
    damage_file(directories[0] / "clock.json", damage)
    for directory in directories:
        request_cold_start(directory)
        run = resume_job(directory, {"stop.max_versions": 8})
        assert run.summary["cold_start_count"] == 1 and run.verdict.passed
        assert not (directory / "former-summary.json").exists()
    assert_same_record(*directories)


def test_extension_that_fails_keeps_the_former_summary(stages, tmp_path):
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    (directory / "versions/000008.safetensors/obstacle").mkdir(parents=True)  # Its write fails.
    for max_versions in (8, 9):
        summary = resume_job(directory, {"stop.max_versions": max_versions}).summary
        assert summary["status"] == "failed" and "000008.safetensors" in summary["reason"]
        expected = (stages / "complete/summary.json").read_bytes()
        assert (directory / "former-summary.json").read_bytes() == expected


def extend_without_checksums(directory, is_cold_start):
    """Return the files that `sha256sum -c` then reports."""
    (directory / "checksums.sha256").unlink()
    if is_cold_start:
        request_cold_start(directory)
    assert resume_job(directory, {"stop.max_versions": 8}).summary["status"] == "finished"
    checksums = read_checksums(directory)
    paths = [*directory.glob("**/*.log"), *directory.glob("audit/*"), directory / "run.json"]
    assert {str(path.relative_to(directory)) for path in paths} <= checksums.keys()
    return {name for name, digest in checksums.items() if digest != hash_file(directory / name)}


@pytest.mark.parametrize("is_cold_start", [False, True])
def test_extension_lists_the_files_whose_checksums_were_lost(stages, tmp_path, is_cold_start):
    """Only a replay can show that a sum is intact."""
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    sum_names = {f"audit/{path.name}" for path in directory.glob("audit/*")}
    names = extend_without_checksums(directory, is_cold_start)
    assert names == RecordChecker(directory).list_defects()
    assert names == (sum_names if is_cold_start else set())


def test_changed_run_file_whose_line_was_lost_refuses_an_extension(stages, tmp_path):
    path = shutil.copytree(stages / "complete", tmp_path / "run") / "run.json"
    flip_bit(path, path.read_bytes().index(b'"cpu": "') + 8)
    with pytest.raises(InputError, match=r"run\.json has lost its line"):
        extend_without_checksums(path.parent, is_cold_start=False)
    assert load_run(path.parent).final_version == 6


@pytest.mark.parametrize("pattern", DAMAGED_PATTERNS)
def test_extension_whose_replay_fails_completes_a_run_with_a_damaged_log(stages, tmp_path, pattern):
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    damage_file(path := max(directory.glob(pattern), key=os.path.getsize), "flip")
    content = path.read_bytes()
    request_cold_start(directory)
    run = resume_job(directory, {"stop.max_versions": 8})
    assert (run.summary["status"], run.final_version) == ("finished", 8)
    assert run.verdict.passed and any(check.omissions for check in run.verdict.checks)
    [kept_path] = directory.glob(f"damaged-logs/*/{path.relative_to(directory)}")
    assert kept_path.read_bytes() == content


@pytest.mark.parametrize("pattern", DAMAGED_PATTERNS)
def test_damaged_log_excuses_no_row_that_another_log_lacks(stages, tmp_path, pattern):
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    rows = [row for row in read_rows(directory / "history/reader.log") if row.version != 4]
    watermark = read_final_watermark(directory)  # The reader omitted the row, so no byte is lost.
    byte_count = (directory / "history/reader.log").write_bytes(encode_frame(rows))
    watermark.byte_counts["history/reader.log"] = byte_count
    write_record(directory, "final-watermark.json", msgspec.json.encode(watermark))
    damage_file(max(directory.glob(pattern), key=os.path.getsize), "flip")
    request_cold_start(directory)
    check = resume_job(directory, {"stop.max_versions": 8}).verdict.get_check("P1")
    assert "version 4 is in versions/, but history/reader.log has no row of it" in check.violations


def test_cold_start_keeps_the_intact_frames_of_a_damaged_availability_log(stages, tmp_path):
    path = shutil.copytree(stages / "complete", tmp_path / "run") / "links/availability.log"
    ends = [end for batch in read_frames(path) for end in batch.ends]
    expected = path.read_bytes()[: ends[0]]
    flip_bit(path, ends[1] - 1)
    prepare_cold_start(tmp_path / "run")
    assert expected and path.read_bytes() == expected


def test_foreign_availability_log_gives_no_clean_verdict_after_a_cold_start(stages, tmp_path):
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    (directory / "links/availability.log").write_bytes(FOREIGN_LOG)
    request_cold_start(directory)
    check = resume_job(directory, {"stop.max_versions": 8}).verdict.get_check("P4")
    assert any("links/availability.log lost from 0 s" in text for text in check.omissions)


@pytest.mark.parametrize("pattern", DAMAGED_PATTERNS)
def test_cold_start_continues_past_an_unreadable_log(stages, tmp_path, monkeypatch, pattern):
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    damage_file(path := max(directory.glob(pattern), key=os.path.getsize), "read_error")
    (directory / "summary.json").unlink()
    with monkeypatch.context() as patch:  # Unlike a bad sector, this link also fails a sync.
        patch.setattr("orbitsplit.experiment.job.durability.sync_paths", lambda paths: None)
        prepare_cold_start(directory)
    assert path.read_bytes() == b""
    [kept_path] = directory.glob(f"damaged-logs/*/{path.parent.name}/*")
    assert kept_path.is_symlink() and kept_path.name == path.name
    shutil.rmtree(directory / "before-replay", ignore_errors=True)
    request_cold_start(directory)
    run = resume_job(directory, {"stop.max_versions": 8})
    assert run.final_version == 8 and run.verdict.passed, run.verdict.format_text()
    assert any(path.name in text for text in run.verdict.get_check("P4").omissions)


def test_extension_whose_replay_fails_leaves_a_run_with_an_older_clock_complete(stages, tmp_path):
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    shutil.copy(stages / "early/clock.json", directory)
    request_cold_start(directory)
    run = resume_job(directory, {"stop.max_versions": 8})
    assert run.summary["status"] == "finished" and run.verdict.passed


def test_restored_clock_requires_the_whole_event_log(stages, tmp_path):
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    copy_entries(stages / "early", directory, ["clock.json", "events.log"])
    with pytest.raises(JobError, match=r"events\.log is older than clock\.json"):
        prepare_cold_start(directory)


@pytest.fixture(scope="module")
def extended_directory(stages):
    directory = shutil.copytree(stages / "complete", stages / "extended")
    return resume_job(directory, {"stop.max_versions": 8}).path


@pytest.mark.parametrize("is_cold_start", [False, True])
@pytest.mark.parametrize(
    ("name", "damage"),
    [("relay-0.log", "flip"), ("reader.log", "flip"), ("reader.log", "delete")],
)
def test_extension_completes_a_run_with_a_damaged_client_log(
    stages, extended_directory, tmp_path, name, damage, is_cold_start
):
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    shutil.rmtree(directory / "checkpoints", ignore_errors=True)
    if damage == "delete":
        (directory / "history" / name).unlink()
    else:
        damage_file(directory / "history" / name, damage)
    if is_cold_start:
        request_cold_start(directory)
    run = resume_job(directory, {"stop.max_versions": 8})
    assert run.final_version == 8 and run.verdict.passed, run.verdict.format_text()
    assert any(name in text for text in run.verdict.get_check("P1").omissions) == is_cold_start
    if not is_cold_start:
        assert_same_record(directory, extended_directory)


@pytest.mark.parametrize("damage", ["flip", "read_error"])
@pytest.mark.parametrize("name", ["relay-0.log", "reader.log"])
def test_resume_replaces_a_damaged_client_log(stages, tmp_path, name, damage):
    directory = mix_stages(stages, tmp_path / "run")
    watermark, path = read_watermark(directory), directory / "history" / name
    watermark.byte_counts[f"history/{name}"] = path.stat().st_size
    (directory / "watermark.json").write_bytes(msgspec.json.encode(watermark))
    damage_file(path, damage)
    assert resume_job(directory).verdict.passed
    assert_same_record(directory, stages / "complete")


def test_damaged_client_logs_hide_no_older_disks_of_a_complete_run(stages, tmp_path):
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    shutil.rmtree(directory / "checkpoints", ignore_errors=True)
    copy_entries(stages / "early", directory, ["nodes"])
    for path in directory.glob("history/re*.log"):
        flip_bit(path, 9)
    states = read_file_states(directory)
    with pytest.raises(InputError, match="no disk in nodes/ holds its last record"):
        resume_job(directory, {"stop.max_versions": 8})
    assert read_file_states(directory) == states
