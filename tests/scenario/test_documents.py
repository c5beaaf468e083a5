"""The templates, the demo and the key reference agree with the schema."""

import re

import pytest

from orbitsplit.errors import InputError
from orbitsplit.scenario import list_input_files, load_scenario, load_sweep
from orbitsplit.scenario.reference import update_reference
from orbitsplit.scenario.templates import write_templates


def test_templates_need_no_other_file(tmp_path):
    scenario_path, sweep_path, _ = write_templates(tmp_path / "new" / "study")
    assert list_input_files(load_scenario(scenario_path)) == {}
    assert len(load_sweep(sweep_path).jobs) == 4


def test_commented_tables_of_the_templates_are_valid(tmp_path):
    scenario_path, sweep_path, _ = write_templates(tmp_path)
    for path in (scenario_path, sweep_path):
        head, separator, tail = path.read_text().partition("\n# [")
        path.write_text(head + re.sub(r"(?m)^# ?", "", separator + tail))
    jobs = load_sweep(sweep_path).jobs
    assert len(jobs) == 8
    assert jobs[0].scenario.faults[0].trigger == "handoff_started"


def test_the_study_template_trains_for_a_fixed_time_under_several_seeds(tmp_path):
    jobs = load_sweep(write_templates(tmp_path)[2]).jobs
    scenarios = [job.scenario for job in jobs if job.settings["variant"] != "central"]
    assert {(item.stop.max_time_s, item.stop.target_macro_recall) for item in scenarios} == {
        (3600, 0)
    }
    assert len({item.get_constellation().first_node_longitude_deg for item in scenarios}) == 3


def test_templates_never_overwrite(write_file, tmp_path):
    existing_path = write_file("sweep.toml", "seed = 5")
    with pytest.raises(InputError, match=r"sweep\.toml already exists"):
        write_templates(tmp_path)
    assert list(tmp_path.iterdir()) == [existing_path]
    assert existing_path.read_text() == "seed = 5"


def test_template_directory_cannot_be_a_file(write_file):
    with pytest.raises(InputError, match="cannot write to directory"):
        write_templates(write_file("study"))


def test_demo_runs_the_full_fleet_on_synthetic_calls(repository_directory):
    jobs = load_sweep(repository_directory / "examples/demo/sweep.toml").jobs
    assert len(jobs) == 2
    scenario = jobs[0].scenario
    assert sum(region.relay_count for region in scenario.fleet.regions) == 200
    assert scenario.data.path is None


def test_key_reference_is_current(repository_directory):
    page = (repository_directory / "docs/reference/scenario.md").read_text(encoding="utf-8")
    assert page == update_reference(page), "docs/reference/scenario.md is outdated; run `make docs`"


def test_documented_sweep_is_valid(repository_directory, write_file):
    page = (repository_directory / "docs/reference/scenario.md").read_text(encoding="utf-8")
    scenario_text, sweep_text = re.findall(r"```toml\n(.*?)```", page, re.DOTALL)
    write_file("field.toml")
    assert load_scenario(write_file("job.toml", scenario_text)).seed == 2
    assert load_sweep(write_file("sweep.toml", sweep_text)).jobs[-1].name == "lossy_cut-2_seed-3"
