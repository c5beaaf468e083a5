"""A run of many windows has one verdict: in one process, in several, and if a follower began it."""

import gc
import io
import json
import os
import shutil
from collections import Counter
from pathlib import Path
from unittest import mock

import pytest
from tests.verify.windows import summarize_verdict, verify_in_small_windows

from orbitsplit import run_job
from orbitsplit.experiment.job import history_totals
from orbitsplit.experiment.job.saved_verdict import load_saved_verdict
from orbitsplit.experiment.measures import compute_measures
from orbitsplit.experiment.sweep.scheduler import Scheduler
from orbitsplit.records import events, export, readers, time_partition
from orbitsplit.records.checksums import write_record
from orbitsplit.records.format_history import FormatHistory, Period
from orbitsplit.records.layout import MIGRATED_SUM_FILE
from orbitsplit.records.log import LogWriter, encode_frame, read_frames, read_rows
from orbitsplit.records.round_sums import decode_round_sum, encode_round_sum
from orbitsplit.records.run import load_run
from orbitsplit.records.step_columns import unpack_frames
from orbitsplit.units import to_microseconds
from orbitsplit.verify import audit, run_index, run_records, verify_run, window_plan
from orbitsplit.verify.follower import Follower, _LiveRecords

TINY_SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "tiny.toml"
SETTINGS = {
    "stop.max_versions": 70,
    "links.loss_fraction": 0.01,
    "mobility.mobile_fraction": 0.5,
    "mobility.mean_dwell_s": 1500,
    "faults": [
        {"kind": "crash", "at_s": 3000, "targets": ["aggregator"], "duration_s": 600},
        {"kind": "crash", "at_s": 9000, "targets": ["relay-1", "sensor-2"], "duration_s": 600},
    ],
}


@pytest.fixture(scope="module")
def long_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("long") / "run"
    options = {"process_limit": 1, "report": False, "verify": False}
    return run_job(TINY_SCENARIO_PATH, directory, overrides=SETTINGS, **options)


@pytest.fixture
def directory(long_run, tmp_path, monkeypatch):
    monkeypatch.setattr(window_plan, "MAX_WINDOW_VERSION_COUNT", 8)
    return Path(shutil.copytree(long_run.path, tmp_path / "run"))


@pytest.fixture
def use_readers(monkeypatch):
    """A worker of pytest-xdist has a thread, so it would not fork."""
    monkeypatch.setattr(readers, "MIN_PARALLEL_ROUND_COUNT", 0)
    monkeypatch.setattr(readers, "count_workers", lambda: 2)
    monkeypatch.setattr("orbitsplit.process_pool.can_fork", lambda: True)


def follow_run(directory):
    """Return a follower that has seen `directory` as it was before training stopped."""
    hidden = {name: (directory / name).read_bytes() for name in ("summary.json", "events.log")}
    rows = list(read_rows(directory / "events.log"))
    stop_index = [type(row) for row in rows].index(events.TrainingStopped)
    (directory / "summary.json").unlink()
    (directory / "events.log").write_bytes(encode_frame(rows[:stop_index]))
    watermark = (directory / "final-watermark.json").rename(directory / "hidden")
    follower = Follower(directory)
    while follower.judge_next_versions():
        pass
    watermark.rename(directory / "final-watermark.json")
    for name, content in hidden.items():
        (directory / name).write_bytes(content)
    return follower


def change_log(path, change_rows=list, added_rows=()):
    """Rewrite the log as if the job had done so."""
    frames = [
        change_rows(rows) for batch in read_frames(path) for rows in unpack_frames(batch.frames)
    ]
    if change_rows is not list:
        path.unlink()
    with LogWriter(path, is_compressed=True) as writer:
        for rows in [*([] if change_rows is list else frames), list(added_rows)]:
            writer.write(rows)
    watermark_path = path.parents[1] / "final-watermark.json"
    watermark = json.loads(watermark_path.read_text())
    watermark["byte_counts"][f"history/{path.name}"] = path.stat().st_size
    watermark_path.write_text(json.dumps(watermark))


def find_step(directory, row_type):
    """Return a sensors' log, and one of its rows of an early version."""
    return next(
        (path, row)
        for path in sorted(directory.glob("history/sensors-*.log"))
        for row in read_rows(path)
        if type(row) is row_type and row.base_version == 5
    )


def repeat_old_step(directory):
    path, row = find_step(directory, events.StepApplied)
    change_log(path, added_rows=[row])


def remove_old_step(directory):
    path, row = find_step(directory, events.StepSent)
    change_log(path, lambda rows: [item for item in rows if item != row])


def add_old_move(directory):
    path, row = find_step(directory, events.StepApplied)
    change_log(path, added_rows=[events.SensorMoved(row.time_us - 2, row.sensor, 0, 99)])


def change_old_sum(directory):
    path = directory / "audit/000007.safetensors"
    path.write_bytes(encode_round_sum(decode_round_sum(path.read_bytes()) + 1))


def change_old_manifest(directory):
    manifest = json.loads((path := directory / "versions/000007.json").read_text())
    manifest["contributions"][0]["clip_count"] += 1
    path.write_text(json.dumps(manifest))


def remove_crash_of_sensor(directory):
    rows = read_rows(path := directory / "events.log")
    kept = [row for row in rows if not (type(row) is events.FaultFired and row.fault_index == 1)]
    path.write_bytes(encode_frame(kept))


def test_windows_and_readers_change_no_verdict(long_run, directory, use_readers):
    verdict = verify_run(directory, process_limit=1)
    assert {check.result for check in verdict.checks} == {"kept"}
    assert verify_run(directory).to_dict() == verdict.to_dict()
    assert summarize_verdict(verify_in_small_windows(directory)) == summarize_verdict(verdict)
    with mock.patch.object(window_plan, "MAX_WINDOW_VERSION_COUNT", 100):
        assert summarize_verdict(verify_run(directory)) == summarize_verdict(verdict)


def test_killed_reader_changes_no_verdict(directory, use_readers, monkeypatch):
    expected, parent_pid, create_work = verify_run(directory), os.getpid(), run_records.Work

    def create_work_or_exit(window):
        return create_work(window) if os.getpid() == parent_pid else os._exit(1)

    monkeypatch.setattr(run_records, "Work", create_work_or_exit)
    assert verify_run(directory) == expected


def test_wrong_stored_state_changes_no_verdict(directory, use_readers):
    expected, paths = (
        verify_run(directory),
        [directory / f"audit/0000{n}.safetensors" for n in (32, 64)],
    )
    states = [audit.decode_strategy_state(path.read_bytes()) for path in paths]
    assert all(states)
    for path, state in zip(paths, (states[1], b"invalid"), strict=True):
        content = encode_round_sum(decode_round_sum(path.read_bytes()), state)
        write_record(directory, f"audit/{path.name}", content)
    assert verify_run(directory) == expected


def test_follower_leaves_only_the_last_versions_to_judge(directory):
    expected, follower = verify_run(directory), follow_run(directory)
    with (
        mock.patch.object(run_records, "Work", wraps=run_records.Work) as create_work,
        mock.patch.object(audit, "_recompute_version", wraps=audit._recompute_version) as recompute,
    ):
        assert follower.create_verdict() == expected
    assert create_work.call_count <= 3
    assert recompute.call_count == expected.get_check("P1").measures["latest_version"] - 32


@pytest.mark.parametrize(
    "change_run",
    [
        repeat_old_step,
        remove_old_step,
        add_old_move,
        change_old_sum,
        change_old_manifest,
        remove_crash_of_sensor,
    ],
)
@pytest.mark.parametrize("is_changed_first", [False, True])
def test_follower_hides_no_violation(directory, change_run, is_changed_first):
    if is_changed_first:
        change_run(directory)
    follower = follow_run(directory)
    if not is_changed_first:
        change_run(directory)
    expected = verify_run(directory)
    assert not expected.passed
    assert follower.create_verdict() == expected


def test_follower_finds_an_overload_by_a_transmission_of_an_earlier_step(directory):
    """The follower's first step ends at version 31, and the next window starts at version 32."""
    run, watermark_path = load_run(directory), directory / "final-watermark.json"
    watermark = json.loads(watermark_path.read_text())
    byte_count_per_s = 0.6 * 125 * run.settings["links"]["crosslink_kbit_s"]
    start_s, edge_s = (run.manifests[number]["time_s"] for number in (31, 32))
    for name, first_s, last_s in (
        ("links/long.log", start_s - 1, edge_s + 2),
        ("links/short.log", edge_s + 1, edge_s + 2),
    ):
        assert verify_run(directory).passed
        times_us = to_microseconds(first_s), to_microseconds(last_s)
        byte_count = byte_count_per_s * (last_s - first_s)
        row = events.Transmission(*times_us, 26, 27, byte_count, "control")  # an idle crosslink
        watermark["byte_counts"][name] = (directory / name).write_bytes(encode_frame([row]))
        watermark_path.write_text(json.dumps(watermark))
    expected = verify_run(directory)
    assert "satellite-26 to satellite-27 exceeded" in expected.get_check("F2").violations[0]
    actual = follow_run(directory).create_verdict()
    assert not actual.passed
    assert actual == expected


def test_follower_finds_a_migrated_sum_that_was_damaged_later(directory, monkeypatch):
    history = FormatHistory((Period(0, 0, 4), Period(7, 0, 6)))
    monkeypatch.setattr(run_index, "read_format_history", lambda _: history)
    path = Path(shutil.copy(directory / "audit/000007.safetensors", directory / MIGRATED_SUM_FILE))
    follower = follow_run(directory)
    path.write_bytes(b"invalid")
    expected = verify_run(directory)
    assert MIGRATED_SUM_FILE in expected.get_check("P2").violations[0]
    actual = follower.create_verdict()
    assert not actual.passed
    assert actual == expected


def test_job_that_can_be_long_needs_no_verification_after_its_end(tmp_path, monkeypatch):
    monkeypatch.setattr(Scheduler, "_end_verification", None)
    overrides = {"stop.max_versions": 1000, "stop.target_macro_recall": 0.3}
    run = run_job(TINY_SCENARIO_PATH, tmp_path / "run", overrides=overrides, report=False)
    assert verify_run(run.path).to_dict()["checks"] == load_saved_verdict(run.path)["checks"]


@pytest.mark.parametrize("option", [None, "links", "fleet", "availability"])
def test_export_does_not_depend_on_its_periods(long_run, option, monkeypatch, request):
    def export_history():
        export.write_history(
            long_run, stream := io.StringIO(), **({option: True} if option else {})
        )
        return stream.getvalue()

    monkeypatch.setattr(export, "PERIOD_BYTE_COUNT", 2**40)
    expected = export_history()
    monkeypatch.setattr(export, "PERIOD_BYTE_COUNT", 2**15)
    monkeypatch.setattr(time_partition, "MAX_BUFFERED_BYTE_COUNT", 2**12)
    request.getfixturevalue("use_readers")
    assert export_history() == expected != ""


def test_measures_do_not_depend_on_the_readers(directory, monkeypatch, request):
    verdict = verify_run(directory).to_dict()
    expected = compute_measures(load_run(directory), verdict)
    monkeypatch.setattr(history_totals, "MAX_HELD_ROW_COUNT", 100)
    request.getfixturevalue("use_readers")
    assert compute_measures(load_run(directory), verdict) == expected


def test_index_keeps_no_object_for_each_adoption_disk_change_or_handoff(directory):
    def count_rows():
        """Most rows are not tracked by the garbage collector, so this follows the references."""
        counts, seen, pending = Counter(), set(), [index]
        while pending:
            if id(item := pending.pop()) not in seen and not callable(item):
                seen.add(id(item))
                counts[type(item)] += 1
                pending += gc.get_referents(item)
        return counts

    index = run_index.RunIndex(load_run(directory))
    counts, relay_count = count_rows(), index.node_table.relay_count
    assert index.latest_version <= counts[events.RelayAdopted] + 1
    assert counts[events.RelayAdopted] <= len(index.manifests) + 2 * relay_count
    assert counts[events.DiskChanged] == counts[events.Transmission] == 0
    assert len(index.list_disk_rows()) > index.latest_version
    assert index.get_rows(events.Transmission)


@pytest.mark.parametrize(
    ("version_count", "expected_count"), [(1260, 12), (12_600, 9), (25_000, 3), (200_000, 12)]
)
def test_larger_index_leaves_memory_for_fewer_readers(monkeypatch, version_count, expected_count):
    monkeypatch.setattr(readers, "read_memory_allowance", lambda: mock.Mock(amount=2**40))
    run = mock.Mock(list_manifest_paths=lambda: range(version_count))
    run.node_table.relay_count = 200
    assert readers.count_readers(run, 32) == expected_count


def test_steps_of_the_follower_grow_with_the_job(directory, monkeypatch):
    read_headers, version_counts = _LiveRecords._read_headers, []

    def record_step(records):
        version_counts.append(records._version_count)
        return read_headers(records)

    monkeypatch.setattr(_LiveRecords, "_read_headers", record_step)
    monkeypatch.setattr("orbitsplit.verify.follower.MIN_STEP_FRACTION", 0.5)
    verdict = follow_run(directory).create_verdict()
    assert version_counts == [32, 48]
    assert verdict == verify_run(load_run(directory))
