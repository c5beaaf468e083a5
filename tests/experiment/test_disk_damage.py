"""Each region of a finished run's disks is damaged in turn, and then other satellites are lost."""

import itertools
import shutil

import pytest
from tests.disk_damage import add_bad_sector, find_offsets, flip_bit
from tests.experiment.releases import unpack_directory
from tests.protocol.harness import create_ring_scenario, create_trial

from orbitsplit.backends.recovery import recover_versions
from orbitsplit.errors import JobError
from orbitsplit.records.disk_format import encode_disk
from orbitsplit.records.disk_reader import find_disk_file, open_disk_file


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


@pytest.mark.parametrize("format_version", range(1, 7))
@pytest.mark.parametrize("name", ["finished", "interrupted"])
def test_run_of_an_earlier_release_survives_two_losses(tmp_path, monkeypatch, format_version, name):
    """Only an interrupted run needs the reader's log to confirm its last version."""
    monkeypatch.setattr("os.fsync", lambda descriptor: None)
    run = unpack_directory(format_version, name, tmp_path / "run")
    expected = read_files(run / "versions")
    shutil.rmtree(run / "versions")
    if name == "finished":
        shutil.rmtree(run / "history")
    paths = [path for path in sorted(run.glob("nodes/satellite-*")) if find_disk_file(path)]
    for index, pair in enumerate(itertools.combinations(paths, 2)):
        for path in pair:
            path.rename(tmp_path / path.name)
        recover_versions(run, tmp_path / str(index))
        assert read_files(tmp_path / str(index)).items() >= expected.items()
        assert name == "interrupted" or not (tmp_path / f"{index}/unconfirmed").exists()
        for path in pair:
            (tmp_path / path.name).rename(path)
    assert len(paths) >= 5
