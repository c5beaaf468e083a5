"""The copies of the frozen parameters during a job."""

from tests.experiment.interruptions import SCENARIO_PATH
from tests.experiment.test_frozen_backbone import model_path, run  # noqa: F401

from orbitsplit import run_job


def test_live_satellites_get_the_copies_of_crashed_ones(run, model_path, tmp_path):  # noqa: F811
    victims = {path.parent.name for path in sorted(run.path.glob("nodes/*/frozen.bin"))[:2]}
    overrides = {
        "model.factory": f"{model_path}:create",
        "faults": [{"kind": "crash", "at_s": 300, "targets": sorted(victims)}],
    }
    job = run_job(SCENARIO_PATH, tmp_path, overrides=overrides, process_limit=1, report=False)
    assert job.verdict.passed
    assert len({path.parent.name for path in tmp_path.glob("nodes/*/frozen.bin")} - victims) == 5
