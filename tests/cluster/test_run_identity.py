"""`cluster-id` of format 3 names no run directory, so an original and its copy both have it."""

import shutil
import uuid

from orbitsplit.backends.remote.run_identity import claim_cluster_id, read_identity
from orbitsplit.records.layout import CLUSTER_ID_FILE


def test_copies_of_a_format_3_run_only_read_the_disks_under_its_id(tmp_path):
    former_id, directories = uuid.uuid4().hex, [tmp_path / "run", tmp_path / "copy"]
    directories[0].mkdir()
    (directories[0] / "inputs.json").touch()
    (directories[0] / CLUSTER_ID_FILE).write_text(former_id)
    shutil.copytree(*directories)
    run_ids = list(map(claim_cluster_id, directories))
    assert len({former_id, *run_ids}) == 3
    assert list(map(claim_cluster_id, directories)) == run_ids
    assert [read_identity(path).shared_id for path in directories] == [former_id] * 2


def test_a_moved_run_keeps_its_id_and_has_no_source(tmp_path):
    (directory := tmp_path / "run").mkdir()
    (directory / "inputs.json").touch()
    assert claim_cluster_id(directory) == claim_cluster_id(directory.rename(tmp_path / "moved"))
    assert read_identity(tmp_path / "moved").source_ids == []
