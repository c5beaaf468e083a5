"""The keys of a table among a factory's arguments reach the factory as they were written."""

import pytest

from orbitsplit import load_scenario
from orbitsplit.scenario.sweep import load_sweep

SCALES = {"head.weight": 0.0, "0": 1.0, "a[1]": 2.0, " b": 3.0, "": 4.0}
TABLE = "{ " + ", ".join(f'"{key}" = {value}' for key, value in SCALES.items()) + " }"


@pytest.fixture
def scenario_path(tmp_path):
    (tmp_path / "algorithm.py").write_text("def create(scales): pass\n")
    path = tmp_path / "scenario.toml"
    path.write_text(
        '[training]\nalgorithm_factory = "algorithm.py:create"\n'
        f"algorithm_arguments = {{ scales = {TABLE} }}\n"
    )
    return path


def test_file_keeps_quoted_keys(scenario_path):
    assert load_scenario(scenario_path).training.algorithm_arguments == {"scales": SCALES}


@pytest.mark.parametrize(
    "override",
    [
        'training.algorithm_arguments.scales={ "head.weight" = 9.0 }',
        'training.algorithm_arguments.scales."head.weight"=9.0',
    ],
)
def test_override_sets_a_quoted_key(scenario_path, override):
    expected = {"scales": SCALES | {"head.weight": 9.0}}
    assert load_scenario(scenario_path, [override]).training.algorithm_arguments == expected
    sweep_path = scenario_path.with_name("sweep.toml")
    sweep_path.write_text('base = "scenario.toml"\n[grid]\nseed = [1]\n')
    (job,) = load_sweep(sweep_path, [override]).jobs
    assert job.scenario.training.algorithm_arguments == expected


def test_grid_sweeps_a_quoted_key(scenario_path):
    path = scenario_path.with_name("sweep.toml")
    path.write_text(
        'base = "scenario.toml"\n[grid]\ntraining.algorithm_arguments.scales."head.weight" = [5, 6]\n'
    )
    assert [job.scenario.training.algorithm_arguments for job in load_sweep(path).jobs] == [
        {"scales": SCALES | {"head.weight": value}} for value in (5, 6)
    ]
