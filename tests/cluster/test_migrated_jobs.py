"""A worker migrates an earlier format's job, and its launcher gets every record of that."""

import pytest

pytest.importorskip("distributed")

from tests.experiment.releases import read_file_states
from tests.experiment.test_migration import STUDY_DIRECTORY, get_merge_check, unpack_killed_job

from orbitsplit import run_job, verify_run


@pytest.mark.parametrize("span_machines", ["auto", "always"])
def test_job_is_migrated_on_a_cluster(cluster, span_machines, tmp_path):
    directory = unpack_killed_job(3, "buffers", tmp_path)
    versions = read_file_states(directory, "versions/*")
    run = run_job(
        STUDY_DIRECTORY / "buffers.toml",
        directory,
        overrides={"stop.max_versions": 8, "runtime.span_machines": span_machines},
        resume=True,
        report=False,
        cluster=cluster.address,
    )
    assert run.summary["formulas"].startswith("format 3, then format 6") and run.final_version == 8
    assert versions.items() <= read_file_states(directory).items()
    verdict = verify_run(directory)
    assert verdict.passed and not get_merge_check(verdict).omissions, verdict.format_text()
