from orbitsplit.records.files import write_volatile


def test_volatile_write_creates_and_replaces_without_changing_an_open_file(tmp_path):
    write_volatile(path := tmp_path / "status.json", b"first")
    with path.open("rb") as stream:
        write_volatile(path, b"second")
        assert (stream.read(), path.read_bytes()) == (b"first", b"second")
    assert list(tmp_path.iterdir()) == [path]
