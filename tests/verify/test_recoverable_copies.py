"""P3 counts a copy only if `recover` can rebuild the version from it."""

import json
import shutil

import pytest
from tests.protocol.harness import create_ring_scenario, create_trial

from orbitsplit.backends.recovery import recover_versions
from orbitsplit.errors import JobError
from orbitsplit.protocol.stored import (
    format_blob_key,
    format_version_key,
    read_archived_info,
    read_record,
)
from orbitsplit.records.disk_format import encode_disk
from orbitsplit.records.disk_reader import open_disk
from orbitsplit.records.events import DiskChanged
from orbitsplit.records.log import encode_frame, read_rows
from orbitsplit.verify import verify_run


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("finished")
    create_trial(create_ring_scenario(directory), 400).run(directory / "run")
    return directory / "run"


@pytest.fixture
def run(finished_run, tmp_path):
    return shutil.copytree(finished_run, tmp_path / "run")


def read_disks(run):
    disks = {}
    for directory in sorted(run.glob("nodes/satellite-*")):
        with open_disk(directory) as disk:
            disks[directory] = disk.read_all()
    return disks


def delete_value(directory, key):
    with open_disk(directory) as disk:
        values = disk.read_all()
    values.pop(key, None)
    (directory / "node.store").write_bytes(encode_disk(values))


def find_holders(run, number):
    """Return the archive entry of version `number`, and the directories that have it."""
    infos = {path: read_archived_info(disk.get, number) for path, disk in read_disks(run).items()}
    directories = [path for path, info in infos.items() if info]
    return infos[directories[0]], directories


def list_violations(run):
    return "\n".join(verify_run(run).get_check("P3").violations)


@pytest.mark.parametrize("part", ["entry", "manifest"])
def test_weights_alone_are_no_copy(run, tmp_path, part):
    info, holders = find_holders(run, 1)
    key = format_version_key(1) if part == "entry" else format_blob_key(info.manifest_digest)
    delete_value(holders[0], key)
    assert "version 1 is intact on 2 live satellites' disks" in list_violations(run)
    for directory in holders[1:]:
        shutil.rmtree(directory)
    with pytest.raises(JobError, match=r"versions \[.*1"):
        recover_versions(run, tmp_path / "recovered")


def test_archived_manifest_must_equal_the_saved_one(run):
    path = run / "versions/000001.json"
    manifest = json.loads(path.read_text())
    manifest["contributions"].reverse()
    assert len(manifest["contributions"]) > 1
    path.write_text(json.dumps(manifest))
    assert "version 1 is intact on 0 live satellites' disks" in list_violations(run)


def test_manifest_that_was_absent_during_the_run_is_a_violation(run):
    info, _ = find_holders(run, 1)
    for path in run.glob("links/*.log"):
        rows = list(read_rows(path))
        for row in rows:
            if isinstance(row, DiskChanged) and info.manifest_digest in row.stored_digests:
                row.stored_digests.remove(info.manifest_digest)
        path.write_bytes(encode_frame(rows))
    assert "version 1 was on 0 live satellites' disks" in list_violations(run)


def test_latest_version_is_recovered_from_a_record_whose_sum_is_corrupt(run, tmp_path):
    records = filter(None, (read_record(disk.get) for disk in read_disks(run).values()))
    state = max(records, key=lambda record: record.get_position()).round
    number = state.versions[-1].number
    for directory in read_disks(run):
        delete_value(directory, format_version_key(number))
        delete_value(directory, format_blob_key(state.merged_sum_digest))
    assert list_violations(run) == ""
    assert recover_versions(run, tmp_path / "recovered") == number + 1


def test_recover_reports_a_latest_version_without_an_intact_copy(run, tmp_path):
    number = len(list(run.glob("versions/*.json"))) - 1
    info, _ = find_holders(run, number)
    for directory in read_disks(run):
        delete_value(directory, format_blob_key(info.digest))
    with pytest.raises(JobError, match=rf"versions \[{number}\]"):
        recover_versions(run, tmp_path / "recovered")


@pytest.mark.parametrize("has_outdated_disks", [False, True])
def test_recover_reports_disks_that_are_on_a_cluster(run, tmp_path, has_outdated_disks):
    (run / "cluster-agents.json").write_text('["agent"]')
    for path in [] if has_outdated_disks else run.glob("nodes/*/node.store"):
        path.unlink()
    with pytest.raises(JobError, match="on a cluster's machines"):
        recover_versions(run, tmp_path / "recovered")
    assert (tmp_path / "recovered/000001.json").exists() == has_outdated_disks
