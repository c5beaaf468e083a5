"""A finished job whose logs were deleted or truncated does not pass."""

import shutil

import pytest
from tests.verify.test_planted_violations import list_violated, run_tiny_job

from orbitsplit.records import events
from orbitsplit.records.log import encode_frame, read_rows


@pytest.fixture(scope="module")
def clean_run(tmp_path_factory, repository_directory):
    return run_tiny_job(repository_directory, tmp_path_factory.mktemp("clean") / "run")


@pytest.fixture
def run(clean_run, tmp_path):
    return shutil.copytree(clean_run, tmp_path / "run")


def remove_last_row(path, row_type):
    rows = list(read_rows(path))
    del rows[max(index for index, row in enumerate(rows) if type(row) is row_type)]
    path.write_bytes(encode_frame(rows))


def test_deleted_reader_log_violates_p1(run):
    (run / "history/reader.log").unlink()
    assert "P1" in list_violated(run)


def test_event_log_without_the_end_of_training_violates_p4(run):
    remove_last_row(run / "events.log", events.TrainingStopped)
    assert list_violated(run) == {"P4"}


@pytest.mark.parametrize("is_frame_cut", [False, True])
def test_truncated_link_log_violates_f2(run, is_frame_cut):
    path = run / "links/satellite-0.log"
    rows = list(read_rows(path))
    index = max(index for index, row in enumerate(rows) if type(row) is events.Transmission)
    tail = encode_frame(rows[index:])[:-1] if is_frame_cut else b""
    path.write_bytes(encode_frame(rows[:index]) + tail)
    assert "F2" in list_violated(run)


@pytest.mark.parametrize("kind", ["version", "upload"])
def test_transfer_long_before_an_unplanned_fault_needs_its_transmission(create_builder, kind):
    builder = create_builder(round_starts_s=range(0, 1400, 200))
    builder.events.append(events.FaultFired(1100 * 10**6, -1, "crash", [5], "", 1101 * 10**6, 0))
    builder.assert_clean()
    builder.transmissions = [row for row in builder.transmissions if row.kind != kind]
    builder.assert_violation("F2", "but its links carried only")


@pytest.mark.parametrize(("resume_s", "is_kept"), [(None, False), (150, False), (205, True)])
def test_only_a_kill_after_the_save_excuses_a_row_of_the_reader(builder, resume_s, is_kept):
    builder.history.remove(
        next(
            row for row in builder.history if type(row) is events.ReaderAdopted and row.version == 1
        )
    )
    if resume_s:
        builder.events.append(events.ColdStarted(resume_s * 10**6, "resume"))
    assert builder.verify_files().get_check("P1").passed == is_kept


def test_transfer_around_an_unplanned_fault_may_lack_its_transmission(builder):
    builder.events.append(events.FaultFired(455 * 10**6, -1, "crash", [5], "", 456 * 10**6, 0))
    builder.transmissions = [row for row in builder.transmissions if row.time_us < 400 * 10**6]
    builder.assert_clean()
