"""A job with a corrupt relay, a robust aggregation and privacy on several machines."""

import pytest
from tests.cluster.loopback import WAIT_TIMEOUT_S, read_json

from orbitsplit import run_job
from orbitsplit.verify import verify_run

SETTINGS = [
    "strategy.aggregation=trimmed_mean",
    "strategy.outlier_fraction=0.25",
    "strategy.max_update_norm=1000",
    "model.hidden_units=[96]",
    'faults=[{kind="corrupt_update", scale=-9, targets=["relay-1"]},'
    '{kind="label_flip", targets=["relay-4"]}]',
]


@pytest.mark.parametrize("placement", ["spread", "compact"])
@pytest.mark.parametrize("is_private", [False, True])
def test_job_has_the_digest_of_one_machine(cluster, scenario_path, tmp_path, placement, is_private):
    if is_private:
        pytest.importorskip("dp_accounting")
    settings = SETTINGS + ["privacy.clip_norm=0.1", "privacy.noise_multiplier=0.01"] * is_private
    arguments = ["--output", tmp_path / "run", *(f"--set={entry}" for entry in settings)]
    launcher = cluster.start_command("run", scenario_path, *arguments, placement=placement)
    expected = run_job(
        scenario_path, tmp_path / "local", overrides=settings, process_limit=1, report=False
    )
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "run/summary.json")
    assert summary["final_digest"] == expected.summary["final_digest"]
    assert summary.get("epsilon") == expected.summary.get("epsilon")
    assert "4 recomputed" in verify_run(tmp_path / "run").format_text()
