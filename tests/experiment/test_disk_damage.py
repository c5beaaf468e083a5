"""Each region of a finished run's disks is damaged in turn, and then other satellites are lost."""

import itertools
import shutil

import pytest
from tests.disk_damage import add_bad_sector, find_offsets, flip_bit
from tests.protocol.harness import create_ring_scenario, create_trial

from orbitsplit.backends.recovery import recover_versions
from orbitsplit.errors import JobError
from orbitsplit.records.disk_format import encode_disk
from orbitsplit.records.disk_reader import open_disk_file


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("finished")
    create_trial(create_ring_scenario(directory, satellite_count=6), 200).run(directory / "run")
    for path in directory.glob("run/nodes/*/node.store"):
        with open_disk_file(path) as disk:
            path.write_bytes(encode_disk(disk.read_all()))  # It then has an index.
    return directory / "run"


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir() if path.is_file()}


@pytest.mark.parametrize("damage", ["flip", "truncate", "read_error"])
def test_recover_gives_the_right_bytes_or_a_true_error(finished_run, tmp_path, monkeypatch, damage):
    monkeypatch.setattr("os.fsync", lambda descriptor: None)
    expected = read_files(finished_run / "versions")
    holders = [
        path.relative_to(finished_run)
        for path in sorted(finished_run.glob("nodes/*/node.store"))
        if "version/000000" in find_offsets(path)
    ]
    offsets = find_offsets(finished_run / holders[0])
    for index, (offset, lost_count) in enumerate(itertools.product(offsets.values(), (1, 2))):
        run = tmp_path / str(index)
        shutil.copytree(finished_run / "nodes", run / "nodes")
        for name in holders[1 : 1 + lost_count]:
            (run / name).unlink()
        with monkeypatch.context() as patch:
            if damage == "flip":
                flip_bit(run / holders[0], offset)
            elif damage == "truncate":
                (run / holders[0]).write_bytes((run / holders[0]).read_bytes()[:offset])
            else:
                add_bad_sector(patch, run / holders[0], offset)
            try:
                recover_versions(run, run / "out")
                assert read_files(run / "out") == expected
            except JobError as error:
                actual = read_files(run / "out")
                missing = sorted({int(name[:6]) for name in expected.keys() - actual.keys()})
                assert lost_count == 2 and actual.items() < expected.items()
                assert f"versions {missing}" in str(error)
