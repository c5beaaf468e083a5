"""The refusal of crosslinks that cannot carry a round within a pass."""

import csv
import re
from pathlib import Path

import pytest
from tests.protocol.harness import create_ring_scenario

from orbitsplit.errors import InputError
from orbitsplit.experiment.sweep.command import run_sweep
from orbitsplit.experiment.sweep.launcher import plan_job, run_job
from orbitsplit.verify import verify_run

SCENARIO_PATH = Path(__file__).parent / "cases" / "handoff_livelock.toml"


def plan_rate(kbit_s):
    preview = plan_job(SCENARIO_PATH, overrides={"links.crosslink_kbit_s": kbit_s})
    return " ".join(preview["three_window_promise"]["reasons"])


def test_run_is_refused_with_the_rate_at_which_plan_stops_reporting_it(tmp_path):
    with pytest.raises(InputError, match=r"links\.crosslink_kbit_s = 5 is too slow") as error:
        run_job(SCENARIO_PATH, tmp_path / "run", overrides={"links.crosslink_kbit_s": 5})
    assert not (tmp_path / "run").exists()
    min_kbit_s = int(re.search(r"below (\d+) kbit/s", str(error.value))[1])
    assert "too slow" in plan_rate(min_kbit_s - 1)
    assert "too slow" not in plan_rate(min_kbit_s)


def test_run_without_five_linked_satellites_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"raise links\.crosslink_range_km = 100,"):
        run_job(SCENARIO_PATH, tmp_path / "run", overrides={"links.crosslink_range_km": 100})
    assert not (tmp_path / "run").exists()


def test_sweep_does_not_start_the_job_with_a_slow_crosslink(tmp_path):
    path = tmp_path / "sweep.toml"
    rates = [*range(1000, 1040), 5]  # more values than a sweep builds worlds for
    path.write_text(f'base = "{SCENARIO_PATH}"\n[grid]\n"links.crosslink_kbit_s" = {rates}\n')
    run_sweep(path, tmp_path / "sweep", overrides={"stop.max_versions": 1}, report=False)
    with (tmp_path / "sweep/results.csv").open() as stream:
        *rows, last_row = csv.DictReader(stream)
    assert [row["status"] for row in rows] == ["finished"] * 40
    assert last_row["reason"].startswith("infeasible: links.crosslink_kbit_s = 5 is too slow")
    assert len(list(tmp_path.glob("sweep/jobs/*/run.json"))) == 40


def test_rates_of_a_contact_plan_are_refused_unless_the_scenario_allows_them(tmp_path):
    settings = {"model.conv_channels": [16, 64], "stop.max_versions": 1}
    scenario = create_ring_scenario(tmp_path, crosslink_kbit_s=7, overrides=settings)
    with pytest.raises(InputError, match=r"constellation\.path, of at most 7 kbit/s"):
        run_job(scenario, tmp_path / "run", process_limit=1)
    overrides = {"links.allow_insufficient_rate": True}
    result = run_job(scenario, tmp_path / "run", overrides=overrides, process_limit=1, report=False)
    assert result.summary["status"] == "finished"


@pytest.mark.parametrize("name", ["handoff_livelock", "handoff_deposes_aggregator"])
def test_the_lowest_accepted_rate_keeps_the_promises(tmp_path, name):
    path = SCENARIO_PATH.with_stem(name)
    with pytest.raises(InputError, match="too slow") as error:
        run_job(path, tmp_path / "run", overrides={"links.crosslink_kbit_s": 1})
    min_kbit_s = int(re.search(r"below (\d+) kbit/s", str(error.value))[1])
    overrides = {"links.crosslink_kbit_s": min_kbit_s, "faults": [], "stop.max_versions": 6}
    run_job(path, tmp_path / "run", overrides=overrides, process_limit=1, report=False)
    verdict = verify_run(tmp_path / "run")
    assert verdict.passed, verdict.format_text()


def test_three_eighths_of_the_lowest_accepted_rate_can_keep_the_promises(tmp_path):
    overrides = {"links.crosslink_kbit_s": 35, "faults": [], "stop.max_versions": 6}
    overrides["links.allow_insufficient_rate"] = True
    run_job(SCENARIO_PATH, tmp_path / "run", overrides=overrides, process_limit=1, report=False)
    verdict = verify_run(tmp_path / "run")
    assert verdict.passed, verdict.format_text()
