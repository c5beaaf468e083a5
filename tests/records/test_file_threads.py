"""Only large files are hashed in threads."""

import pytest

from orbitsplit import threads


@pytest.mark.parametrize(("byte_count", "thread_call_count"), [(4096, 0), (1 << 20, 1)])
def test_mean_file_size_decides_on_threads(tmp_path, monkeypatch, byte_count, thread_call_count):
    calls, map_in_threads = [], threads.map_in_threads
    monkeypatch.setattr(threads, "map_in_threads", lambda *a: calls.append(a) or map_in_threads(*a))
    for name in "ab":
        (tmp_path / name).write_bytes(bytes(byte_count))
    assert threads.map_file_names(str.upper, tmp_path, ["a", "absent", "b"]) == ["A", "ABSENT", "B"]
    assert len(calls) == thread_call_count
