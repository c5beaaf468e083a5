"""Damage to the synced part of a log is an error, and a sync fails only if it could have worked."""

import errno
import os
import stat

import pytest

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.durability import LogSyncer
from orbitsplit.records import sync_queue
from orbitsplit.records.events import ReaderAdopted
from orbitsplit.records.files import sync_tree, write_atomically
from orbitsplit.records.log import encode_frame, read_rows, truncate_unsynced_damage
from orbitsplit.records.run import Run

ROWS = [ReaderAdopted(number, number, bytes([1] * 31 + [0])) for number in range(4)]
FRAMES = [encode_frame([row]) for row in ROWS]
SYNCED_BYTE_COUNT = len(FRAMES[0] + FRAMES[1])


def list_damaged_logs(frames):
    """Return the log with each bit of its second frame flipped, and with that frame zeroed."""
    logs = [b"".join([frames[0], bytes(len(frames[1])), *frames[2:]])]
    for index in range(8 * len(frames[0]), 8 * SYNCED_BYTE_COUNT):
        logs.append(data := bytearray(b"".join(frames)))
        data[index // 8] ^= 1 << index % 8
    return logs


@pytest.mark.parametrize("frame_count", [2, 4])
def test_damage_to_the_last_synced_frame_is_an_error(tmp_path, frame_count):
    path = tmp_path / "a.log"
    for data in list_damaged_logs(FRAMES[:frame_count]):
        path.write_bytes(data)
        with pytest.raises(InputError, match=f"the frame at byte {len(FRAMES[0])}"):
            list(read_rows(path, SYNCED_BYTE_COUNT))
        with pytest.raises(InputError):
            truncate_unsynced_damage(path, SYNCED_BYTE_COUNT)
        assert path.read_bytes() == data


def test_log_that_ends_before_its_watermark_is_an_error(tmp_path):
    path = tmp_path / "a.log"
    for byte_count in range(SYNCED_BYTE_COUNT):
        path.write_bytes(b"".join(FRAMES)[:byte_count])
        with pytest.raises(InputError, match=f"{SYNCED_BYTE_COUNT} were synced"):
            list(read_rows(path, SYNCED_BYTE_COUNT))


def test_watermark_of_an_earlier_release_may_divide_a_frame(tmp_path):
    path = tmp_path / "a.log"
    for byte_count in range(1, len(FRAMES[2]) - 1):
        for tail, row_count in ((FRAMES[2], 3), (FRAMES[2][:byte_count], 2)):
            path.write_bytes(FRAMES[0] + FRAMES[1] + tail)
            assert list(read_rows(path, SYNCED_BYTE_COUNT + byte_count)) == ROWS[:row_count]


def test_watermark_excludes_a_frame_that_is_still_written(tmp_path):
    (tmp_path / "events.log").write_bytes(FRAMES[0] + FRAMES[1] + FRAMES[2][:20])
    LogSyncer(tmp_path, 5)
    assert Run(tmp_path).read_watermark().byte_counts == {"events.log": SYNCED_BYTE_COUNT}


def test_damage_to_the_last_frame_of_a_complete_run_is_an_error(tmp_path):
    (tmp_path / "summary.json").write_text('{"status": "finished"}')
    for data in list_damaged_logs(FRAMES[:2]):
        (tmp_path / "events.log").write_bytes(data)
        with pytest.raises(InputError, match="fails its CRC-32"):
            list(Run(tmp_path).read_events())


def test_file_system_that_cannot_sync_directories_is_usable(tmp_path, monkeypatch):
    error_numbers = {True: errno.EINVAL}

    def sync_descriptor(descriptor):
        if number := error_numbers.get(stat.S_ISDIR(os.fstat(descriptor).st_mode)):
            raise OSError(number, os.strerror(number))

    monkeypatch.setattr(os, "fsync", sync_descriptor)
    monkeypatch.setattr(sync_queue.get_sync_queue(), "_context", 0)  # The kernel refuses it too.
    write_atomically(tmp_path / "file", b"content", sync=True)
    sync_tree(tmp_path)
    for error_numbers in ({True: errno.EIO}, {False: errno.EINVAL}):  # noqa: B007
        with pytest.raises(OSError):
            write_atomically(tmp_path / "file", b"content", sync=True)
        with pytest.raises(OSError):
            sync_tree(tmp_path)
