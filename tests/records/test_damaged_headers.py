"""Garbage over the header of a log's last synced frame is not taken for an incomplete frame."""

import pytest
from tests.records.test_synced_damage import FRAMES, ROWS

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.durability import LogSyncer
from orbitsplit.records.run import Run


def overwrite_last_frame(path, byte_count):
    path.write_bytes(FRAMES[0] + b"\x5a" * byte_count + FRAMES[1][byte_count:])


@pytest.mark.parametrize("byte_count", [8, 12, len(FRAMES[1])])
def test_garbage_before_the_watermark_is_an_error(tmp_path, byte_count):
    (tmp_path / "events.log").write_bytes(FRAMES[0] + FRAMES[1])
    LogSyncer(tmp_path, 5)
    overwrite_last_frame(tmp_path / "events.log", byte_count)
    with pytest.raises(InputError, match=f"the frame at byte {len(FRAMES[0])}"):
        list(Run(tmp_path).read_events())
    with pytest.raises(InputError, match=f"the frame at byte {len(FRAMES[0])}"):
        LogSyncer(tmp_path, 6)


def test_garbage_header_in_a_complete_run_is_an_error(tmp_path):
    (tmp_path / "summary.json").write_text('{"status": "finished"}')
    overwrite_last_frame(tmp_path / "events.log", 8)
    with pytest.raises(InputError, match=f"the frame at byte {len(FRAMES[0])}"):
        list(Run(tmp_path).read_events())


def test_incomplete_frame_in_a_complete_run_is_ignored(tmp_path):
    (tmp_path / "summary.json").write_text('{"status": "finished"}')
    for byte_count in range(len(FRAMES[1])):
        (tmp_path / "events.log").write_bytes(FRAMES[0] + FRAMES[1][:byte_count])
        assert list(Run(tmp_path).read_events()) == ROWS[:1]


def test_garbage_frame_in_a_complete_run_is_an_error(tmp_path):
    (tmp_path / "events.log").write_bytes(FRAMES[0] + FRAMES[1])
    LogSyncer(tmp_path, 5).sync_run()
    (tmp_path / "summary.json").write_text('{"status": "finished"}')
    overwrite_last_frame(tmp_path / "events.log", 12)
    with pytest.raises(InputError, match=f"the frame at byte {len(FRAMES[0])}"):
        list(Run(tmp_path).read_events())
