"""What a run's files and messages say about its settings, and the settings of format 1."""

import json
import tomllib

import pytest
import tomli_w
from tests.record_edits import read_embedded_json

from orbitsplit import plan_job, run_job, run_sweep
from orbitsplit.cli.formatting import describe_outcome
from orbitsplit.errors import InputError
from orbitsplit.experiment.job.migration.settings import apply_kept_defaults
from orbitsplit.records.earlier_settings import list_earlier_defaults
from orbitsplit.scenario import format_scenario, load_scenario
from orbitsplit.verify import verify_run

FORMAT_2_KEYS = {
    "training": ("fixed_point_bits", "sensor_mflop_s", "relay_mflop_s"),
    "strategy": ("logit_smoothing", "staleness_scales_step"),
    "mobility": ("max_distance_km",),
    "runtime": ("strict_inputs",),
}


def apply_format_1_defaults(scenario):
    return apply_kept_defaults(scenario, list_earlier_defaults(1), ())


@pytest.fixture
def tiny_path(repository_directory):
    return repository_directory / "tests/scenarios/tiny.toml"


def test_shortened_round_and_server_optimizer_are_reported(tiny_path, tmp_path):
    overrides = {"round.duration_s": 7200, "stop.max_versions": 2}
    result = run_job(tiny_path, tmp_path / "run", overrides=overrides, process_limit=1)
    duration_s = result.summary["round_duration_s"]
    assert duration_s < 3 * result.summary["pass_window_s"] < 7200
    message = f"round.duration_s = 7200 is shortened to {duration_s:g} s"
    assert message in describe_outcome(result.summary)
    preview = plan_job(tiny_path, overrides=overrides)
    assert any(message in warning for warning in preview["warnings"])
    assert "adaptive; normalises its step" in preview["model"]["server_optimizer"]
    assert "adaptive; normalises its step" in result.report_path.read_text()


def test_round_waits_for_a_fleet_whose_training_outlasts_it(repository_directory, tmp_path):
    path = repository_directory / "tests/scenarios/slow_training.toml"
    result = run_job(path, tmp_path / "run", process_limit=1, report=False)
    assert result.verdict.passed
    assert min(row["contribution_count"] for row in result.metrics[1:9]) >= 15  # of 30 relays


def convert_to_format_1(directory):
    settings = tomllib.loads((directory / "scenario.toml").read_text())
    inputs = read_embedded_json(directory / "inputs.json")
    for table, names in FORMAT_2_KEYS.items():
        for name in names:
            del settings[table][name], inputs[f"{table}.{name}"]
    settings["data"]["dirichlet_alpha"] = 0.1  # no effect
    inputs["data.dirichlet_alpha"] = "0.1"
    (directory / "scenario.toml").write_text(tomli_w.dumps(settings))
    (directory / "inputs.json").write_text(json.dumps(inputs))
    facts = json.loads((directory / "run.json").read_text())
    (directory / "run.json").write_text(json.dumps(facts | {"format_version": 1}))
    (directory / "checksums.sha256").unlink()


def test_run_of_format_1_is_verified_and_resumed_with_its_own_arithmetic(tiny_path, tmp_path):
    overrides = {
        "training.learning_rate": 1e-3,
        "strategy.optimizer": "fedavg",
        "strategy.staleness_exponent": 2,
        "round.duration_s": 30,
        "sensors.step_time_sigma": 1.5,
        "stop.max_versions": 8,
    }
    scenario, directory = (
        apply_format_1_defaults(
            load_scenario(tiny_path, overrides | {"runtime.learning_format": 5})
        ),
        tmp_path / "run",
    )
    run = run_job(scenario, directory, process_limit=1, report=False)
    assert any(row["mean_staleness"] for row in run.metrics)
    convert_to_format_1(directory)
    assert verify_run(directory).passed

    (directory / "summary.json").unlink()
    with pytest.raises(InputError, match=r"strategy.logit_adjustment was 1.0 and is now 0.5"):
        run_job(
            tiny_path,
            directory,
            overrides=overrides | {"strategy.logit_adjustment": 0.5},
            resume=True,
        )
    with pytest.raises(InputError, match=r"strategy.logit_smoothing was 0.0 and is now 0.4"):
        run_job(
            tiny_path,
            directory,
            overrides=overrides | {"strategy.logit_adjustment": 1, "strategy.logit_smoothing": 0.4},
            resume=True,
        )
    resumed = run_job(tiny_path, directory, overrides=overrides, process_limit=1, resume=True)
    assert resumed.verdict.passed
    assert load_scenario(directory / "scenario.toml") == scenario


@pytest.mark.parametrize(
    "overrides",
    [
        {},
        {"strategy.optimizer": "fedavg"},
        {"training.scheme": "central"},
        {"strategy.factory": "package.module:Strategy"},
    ],
)
def test_resolved_scenario_of_format_1_loads_with_its_defaults(tiny_path, tmp_path, overrides):
    expected = apply_format_1_defaults(load_scenario(tiny_path, overrides))
    settings = tomllib.loads(format_scenario(expected))
    for table, names in FORMAT_2_KEYS.items():
        for name in names:
            settings[table].pop(name, None)
    # Format 1 lists these defaults even where they have no effect.
    settings["strategy"] |= {
        "optimizer": overrides.get("strategy.optimizer", "fedmuon"),
        "decay_versions": 2.0,
    }
    (tmp_path / "scenario.toml").write_text(tomli_w.dumps(settings))
    (tmp_path / "derived.toml").write_text('base = "scenario.toml"')
    assert load_scenario(tmp_path / "scenario.toml") == expected
    assert load_scenario(tmp_path / "derived.toml") == expected
    assert expected.strategy.logit_smoothing == 0


def test_sweep_of_format_1_keeps_its_defaults_unless_they_are_assigned(tiny_path, tmp_path):
    path, directory = tmp_path / "sweep.toml", tmp_path / "sweep"
    text = f'base = "{tiny_path}"\n[stop]\nmax_versions = 1\n[variants.first]\n'
    path.write_text(text)
    directory.mkdir()
    record = {"jobs": {"first": {"settings": {}, "inputs": {}}}}  # interrupted before its first job
    (directory / "sweep.json").write_text(json.dumps(record))
    for _ in range(2):
        result = run_sweep(path, directory, process_limit=1, verify=False, report=False)
        assert result.jobs[0].scenario.strategy.optimizer == "fedmuon"
    path.write_text(f'{text}[variants.second]\nstrategy.optimizer = "adaptive"\n')
    jobs = run_sweep(path, directory, process_limit=1, verify=False, report=False).jobs
    assert [job.scenario.strategy.optimizer for job in jobs] == ["fedmuon", "adaptive"]
