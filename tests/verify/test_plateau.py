"""`verify` compares a stop on a plateau with `metrics.csv`."""

import pytest

import orbitsplit
from orbitsplit.verify import verify_run

SETTINGS = {
    "stop.plateau_versions": 2,
    "stop.plateau_metric": "loss",
    "stop.plateau_min_improvement": 100,
    "stop.max_versions": 6,
    "stop.target_macro_recall": 0,
}


@pytest.mark.parametrize(
    ("text", "replacement", "message"),
    [
        ("plateau_versions = 2", "plateau_versions = 3", "stopped for a plateau at version 2"),
        ("plateau_versions = 2", "plateau_versions = 1", "completed a plateau at version 1"),
        ("plateau_min_improvement = 100", "plateau_min_improvement = 0", "shows none"),
    ],
)
def test_stop_that_the_settings_do_not_explain_violates_p4(
    repository_directory, tmp_path, text, replacement, message
):
    scenario = repository_directory / "tests/scenarios/tiny.toml"
    run = orbitsplit.run_job(
        scenario, tmp_path / "run", overrides=SETTINGS, process_limit=1, report=False
    )
    assert run.summary["reason"] == "plateau"
    assert verify_run(run.path).get_check("P4").result == "kept"
    path = run.path / "scenario.toml"
    path.write_text(path.read_text().replace(text, replacement))
    assert message in verify_run(run.path).get_check("P4").violations[0]
