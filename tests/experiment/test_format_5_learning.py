"""`format-5/robust` is `migration_study/robust.toml`, which release ce4b07bf ran to version 4."""

import pytest
from tests.experiment.releases import unpack_directory
from tests.experiment.test_migration import resume_study, run_checker

from orbitsplit import load_run, verify_run
from orbitsplit.learning.merge.merger import Merger
from orbitsplit.verify import audit

pytest.importorskip("dp_accounting")


def test_robust_versions_verify_only_under_their_own_formula(tmp_path, monkeypatch):
    directory = unpack_directory(5, "robust", tmp_path / "robust")
    assert verify_run(directory).passed
    monkeypatch.setattr(audit, "Format5Merger", Merger)
    assert "does not follow from its parent" in verify_run(directory).format_text()


def test_extension_keeps_the_standardization_and_merges_by_values(tmp_path, repository_directory):
    directory = unpack_directory(5, "robust", tmp_path / "robust")
    losses = [row["loss"] for row in load_run(directory).metrics]
    for version_count in (9, 12):
        run = resume_study(directory, version_count)
        assert [row["loss"] for row in run.metrics[: len(losses)]] == pytest.approx(losses, 1e-5)
        assert "epsilon omits the standardisation" in run.summary["privacy_note"]
    process = run_checker(repository_directory, run.path)
    assert process.returncode == 0, process.stdout + process.stderr
