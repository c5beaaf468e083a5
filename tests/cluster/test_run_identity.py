"""`cluster-id` of format 3 names no run directory, so an original and its copy both have it."""

import shutil
import uuid

from orbitsplit.backends.cluster.run_identity import claim_run_id, read_identity
from orbitsplit.records.layout import CLUSTER_ID_FILE


def test_copies_of_a_format_3_run_only_read_the_disks_under_its_id(tmp_path):
    former_id, directories = uuid.uuid4().hex, [tmp_path / "run", tmp_path / "copy"]
    directories[0].mkdir()
    (directories[0] / CLUSTER_ID_FILE).write_text(former_id)
    shutil.copytree(*directories)
    run_ids = list(map(claim_run_id, directories))
    assert len({former_id, *run_ids}) == 3
    assert list(map(claim_run_id, directories)) == run_ids
    assert [read_identity(path).shared_id for path in directories] == [former_id] * 2


def test_a_new_run_keeps_its_id_and_has_no_source(tmp_path):
    assert claim_run_id(tmp_path) == claim_run_id(tmp_path)
    assert read_identity(tmp_path).source_ids == []
