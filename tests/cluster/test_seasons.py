"""A job with seasons, solar charging and local tensors on several machines."""

import numpy as np
import pytest
from tests.cluster.loopback import WAIT_TIMEOUT_S, read_json

from orbitsplit import load_run, run_job
from orbitsplit.verify import verify_run

SETTINGS = """
[[data.seasons]]
end_utc = 2027-01-01T00:40:00Z

[energy]
deplete_batteries = true
battery_wh = 0.0001
idle_mw = 0.1
solar_mw = 1
"""


@pytest.mark.parametrize("placement", ["spread", "compact"])
def test_job_has_the_digest_of_one_machine(cluster, scenario_path, tmp_path, placement):
    (path := tmp_path / "scenario.toml").write_text(
        scenario_path.read_text().replace("[model]", '[model]\nlocal = ["3"]') + SETTINGS
    )
    launcher = cluster.start_command("run", path, "--output", tmp_path / "run", placement=placement)
    expected = run_job(path, tmp_path / "local", process_limit=1, report=False)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "run/summary.json")
    assert summary["final_digest"] == expected.summary["final_digest"]
    assert summary["depleted_sensor_count"] == expected.summary["depleted_sensor_count"] > 0
    heads = (run.load_version(4, 2)["3.weight"] for run in (load_run(tmp_path / "run"), expected))
    np.testing.assert_array_equal(*heads)
    assert "clips compared with their arrivals" in verify_run(tmp_path / "run").format_text()
