"""P1, P2 and P3 on a constructed run."""

import hashlib
import sqlite3
from contextlib import closing

import pytest
from msgspec.structs import replace
from threadpoolctl import threadpool_info, threadpool_limits

from orbitsplit.learning.merge.merger import Merger
from orbitsplit.records import events
from orbitsplit.verify import verify_run

STRATEGY_SOURCE = """
class Average:
    def create_state(self, parameters):
        return {}

    def update_parameters(self, parameters, changes, state, summary):
        return {name: value + changes[name] for name, value in parameters.items()}, {}
"""


def test_consistent_run_is_fully_checked(builder):
    verdict = builder.assert_clean()
    assert [check.promise for check in verdict.checks] == [
        *(f"P{index}" for index in range(1, 6)),
        "F1",
        "F2",
        "F3",
    ]
    assert not any(check.omissions for check in verdict.checks)
    assert verdict.get_check("P2").measures["recomputed_version_count"] == 3


def test_p1_adopted_number_falls(builder):
    first = next(row for row in builder.history if type(row) is events.SensorAdopted)
    builder.history.append(replace(first, time_us=700_000_000))
    builder.assert_violation("P1", "sensor-0 adopted version 0 at 700 s, after version 2")


def test_p1_adopted_number_falls_in_time_order(builder):
    builder.history.append(replace(builder.pop_row(events.RelayAdopted), time_us=1))
    builder.assert_violation("P1", "relay-1 adopted version 1 at 210 s, after version 2")


def test_p1_allows_a_sensor_to_skip_a_version(builder):
    def get_versions():
        rows = (row for row in builder.history if type(row) is events.SensorAdopted)
        return [row.version for row in rows if row.sensor == 0]

    assert get_versions() == [0, 1, 2]
    # A sensor that skips a version takes no step on it either.
    step_types = (events.StepSent, events.StepApplied)
    builder.history = [
        row
        for row in builder.history
        if not (type(row) is events.SensorAdopted and (row.sensor, row.version) == (0, 1))
        and not (type(row) in step_types and (row.sensor, row.base_version) == (0, 1))
    ]
    builder.history = [
        replace(row, sensors=[1], attachments=[0])
        if type(row) is events.GradientsSent and (row.relay, row.base_version) == (0, 1)
        else row
        for row in builder.history
    ]
    assert get_versions() == [0, 2]
    builder.assert_clean()


def test_p1_allows_a_relay_to_skip_a_version(builder):
    builder.history = [
        row for row in builder.history if type(row) is not events.RelayAdopted or row.version != 1
    ]
    assert builder.verify_files().get_check("P1").passed


def test_p1_adoption_before_the_round_closed(builder):
    builder.history.append(replace(builder.pop_row(events.RelayAdopted), time_us=399_000_000))
    builder.assert_violation("P1", "version 2 at 399 s, before its round closed at 400")


def test_p1_fork(builder):
    builder.manifests[3]["parent_digest"] = builder.manifests[1]["digest"]
    builder.assert_violation("P1", "version 3 has parent_digest")


def test_p1_file_differs_from_digest(builder):
    builder.version_files[2] = builder.version_files[1]
    builder.assert_violation("P1", "the file of version 2 has SHA-256")


def test_p1_adopted_version_without_manifest(builder):
    builder.history.append(events.RelayAdopted(700_000_000, 0, 4, bytes(32)))
    builder.assert_violation("P1", "version 4, which has no manifest")


def test_p1_invalid_manifest(builder):
    del builder.manifests[2]["digest"]
    builder.assert_violation("P1", "versions/000002.json is invalid")


def test_p2_dropped_contribution(builder):
    del builder.manifests[2]["contributions"][0]
    builder.assert_violation("P2", "relay-0.v1 was acknowledged for version 2 at 260 s")


def test_p2_listed_twice(builder):
    builder.manifests[2]["contributions"].append(builder.manifests[1]["contributions"][0])
    builder.assert_violation("P2", "relay-0.v0 is merged twice")


def test_p2_merged_without_training(builder):
    builder.pop_row(events.TrainingFinished)
    builder.assert_violation("P2", "relay-1.v2 is merged, but its relay finished no training")


def test_p2_equal_payloads_need_separate_trainings(builder):
    digest = builder.manifests[2]["contributions"][1]["payload_digest"]
    builder.manifests[3]["contributions"][1]["payload_digest"] = digest
    for row_type in (events.ContributionSent, events.UploadSent, events.ContributionAcknowledged):
        row = builder.pop_row(row_type)
        builder.history.append(replace(row, payload_digest=bytes.fromhex(digest)))
    builder.assert_clean()
    training = builder.pop_row(events.TrainingFinished)
    builder.assert_violation("P2", "relay-1.v2 is merged with the same payload as relay-1.v1")
    builder.history.append(replace(training, time_us=training.time_us + 100_000_000))
    builder.assert_violation("P2", "relay-1.v2 is merged with the same payload as relay-1.v1")


def test_p2_equal_payload_of_a_lost_training_on_the_same_base(builder):
    sent = builder.pop_row(events.ContributionSent)
    builder.history += [replace(sent, time_us=sent.time_us - 1, clip_count=3), sent]
    assert builder.verify_files().get_check("P2").passed


def test_p2_recomputes_on_one_blas_thread(builder, monkeypatch):
    thread_counts, commit = set(), Merger.commit

    def record_thread_counts(*arguments):
        thread_counts.update(pool["num_threads"] for pool in threadpool_info())
        return commit(*arguments)

    monkeypatch.setattr(Merger, "commit", record_thread_counts)
    with threadpool_limits(2):
        builder.assert_clean()
    assert thread_counts == {1}


def test_p2_summed_twice_but_listed_once(builder):
    builder.sums[2] = 2 * builder.sums[2]
    builder.assert_violation("P2", "the checksums differ")


def test_p2_wrong_weight(builder):
    builder.manifests[1]["contributions"][0]["weight"] += 1
    builder.assert_violation("P2", "but clip_count 16 at staleness 0 gives")


def test_p2_entry_was_never_sent(builder):
    builder.pop_row(events.ContributionSent)
    builder.assert_violation("P2", "relay-1.v2 in version 3 was never sent")


def test_p2_acknowledged_for_another_version(builder):
    builder.history.append(replace(builder.pop_row(events.ContributionAcknowledged), version=2))
    builder.assert_violation("P2", "for version 2, but merged in version 3")


def test_p2_version_from_another_strategy(builder):
    builder.settings = {"strategy": {"learning_rate": 0.123}}
    builder.assert_violation("P2", "version 1 does not follow from its parent and sum")


def test_p2_missing_sum(builder):
    del builder.sums[2]
    check = builder.verify_files().get_check("P2")
    assert "audit/000002.safetensors cannot be read" in check.violations[0]
    assert "versions after 1" in check.detail


def test_p2_reports_missing_strategy_file(create_builder, tmp_path):
    path = tmp_path / "strategy.py"
    path.write_text(STRATEGY_SOURCE)
    builder = create_builder(settings={"strategy": {"factory": f"{path}:Average"}})
    assert not builder.assert_clean().get_check("P2").omissions
    path.unlink()
    verdict = verify_run(builder.directory)
    assert "strategy.py" in verdict.get_check("P2").detail
    assert verdict.format_result() == "no violation; only partly checked: P2"


@pytest.mark.parametrize("status", [None, "failed"])
def test_p2_open_round_of_unfinished_job_is_reported(builder, status):
    builder.status = status
    builder.manifests.pop()
    assert builder.assert_clean().get_check("P2").measures["uncommitted_count"] == 2


def test_p3_missing_copy_of_old_version(builder):
    del builder.blobs[2][1]
    builder.assert_violation("P3", "version 1 is intact on 2 live satellites' disks")


def test_p3_crashed_holder_counts_as_lost_until_it_returns(builder):
    builder.add_fault("crash", [3], 100, 200)
    digests = [bytes.fromhex(manifest["digest"]) for manifest in builder.manifests[:2]]
    builder.disk_rows.append(events.DiskListed(200_000_000, 3, digests))
    builder.assert_clean()
    builder.add_fault("crash", [3], 500)
    builder.assert_violation("P3", "version 0 is intact on 2")


def test_p3_judges_the_disk_of_a_holder_that_is_killed_after_the_last_slot(builder):
    builder.events.append(events.FaultFired(10**10, -1, "crash", [3], "intact", 10**10 + 1, 0.0))
    builder.assert_clean()
    builder.write_disk(3, {})
    assert verify_run(builder.directory).get_check("P3").violation_count == 4


def test_p3_blob_with_wrong_hash(builder):
    builder.write_files()
    keys = [f"blob/{hashlib.sha256(file).hexdigest()}" for file in builder.blobs[2]]
    builder.write_disk(2, builder.encode_archive(builder.blobs[2]) | dict.fromkeys(keys, b"\0"))
    assert verify_run(builder.directory).get_check("P3").violation_count == 4


def test_p3_corrupt_database(builder):
    (builder.write_files() / "nodes/satellite-2/node.store").write_bytes(b"garbage" * 1000)
    check = verify_run(builder.directory).get_check("P3")
    assert check.violation_count == 4
    assert "1 disks are damaged" in check.detail


def test_p3_reads_write_ahead_log_of_format_1_and_changes_no_file(builder):
    def hash_files():
        paths = (path for path in builder.directory.rglob("*") if path.is_file())
        return {path: hashlib.sha256(path.read_bytes()).digest() for path in paths}

    files = builder.blobs.pop(3)
    builder.write_files()
    (directory := builder.directory / "nodes/satellite-3").mkdir()
    with closing(sqlite3.connect(directory / "node.sqlite", isolation_level=None)) as connection:
        connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE entries (key, value)")
        rows = builder.encode_archive(files).items()
        connection.executemany("INSERT INTO entries VALUES (?, ?)", rows)
        digests = hash_files()
        assert builder.directory / "nodes/satellite-3/node.sqlite-wal" in digests
        assert verify_run(builder.directory).passed
        assert hash_files() == digests
