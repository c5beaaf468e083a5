"""A job with a corrupt relay and a robust aggregation on several machines."""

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
def test_job_has_the_digest_of_one_machine(cluster, scenario_path, tmp_path, placement):
    arguments = ["--output", tmp_path / "run", *(f"--set={entry}" for entry in SETTINGS)]
    launcher = cluster.start_command("run", scenario_path, *arguments, placement=placement)
    expected = run_job(
        scenario_path, tmp_path / "local", overrides=SETTINGS, process_limit=1, report=False
    )
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "run/summary.json")
    assert summary["final_digest"] == expected.summary["final_digest"]
    assert "4 recomputed" in verify_run(tmp_path / "run").format_text()
