import json
import re

import numpy as np
import pytest
import safetensors.numpy
from tests.experiment.interruptions import (
    SCENARIO_PATH,
    assert_same_record,
    read_versions,
    run_until_killed,
)

from orbitsplit import InputError, load_run, load_scenario, run_job, write_report
from orbitsplit.experiment.job.inputs import describe_inputs
from orbitsplit.experiment.job.output_directory import initialize_run_directory
from orbitsplit.records.events import StepSent, TermStarted

FORK_VERSION = 3


def run_scenario(directory, overrides=(), scenario=SCENARIO_PATH, process_limit=1, **options):
    run = run_job(
        scenario,
        directory,
        overrides=overrides,
        process_limit=process_limit,
        report=False,
        **options,
    )
    assert run.verdict.passed, run.verdict.format_text()
    assert run.summary["status"] == "finished", run.summary["reason"]
    return run


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    """Return a finished run whose checkpoint precedes version 2."""
    directory = tmp_path_factory.mktemp("source") / "run"
    run_until_killed(directory, 700, [600])
    return run_scenario(directory, {"runtime.checkpoint_interval_s": 1e9}, resume=True)


def fork_run(source, directory, overrides=(), version=FORK_VERSION, **options):
    return run_scenario(directory, overrides, fork=source, at_version=version, **options)


def count_equal_versions(run, other):
    pairs = zip(run.manifests, other.manifests, strict=False)
    return [first == second for first, second in pairs].index(False)


@pytest.mark.parametrize("version", [0, FORK_VERSION, 6])
def test_fork_without_a_change_equals_its_source(source, tmp_path, version):
    run = fork_run(source, tmp_path / "fork", version=version)
    assert (run.path / "checkpoints").exists() == (version > 0)
    assert_same_record(run.path, source.path)


@pytest.mark.parametrize(
    "overrides",
    [
        {"training.learning_rate": 0.001},
        {"training.batch_size": 6, "training.steps_per_round": 5, "training.sensors_per_round": 4},
        {"training.scheme": "splitfed_v1", "training.activation_bits": 8},
        {"strategy.optimizer": "fedadam", "strategy.weighting": "equal"},
    ],
)
def test_fork_differs_after_its_version_and_its_scenario_repeats_it(source, tmp_path, overrides):
    run = fork_run(source, tmp_path / "fork", overrides, process_limit=9)
    assert count_equal_versions(run, source) == FORK_VERSION + 1
    run_scenario(tmp_path / "repeat", scenario=run.path / "scenario.toml")
    assert_same_record(tmp_path / "repeat", run.path)


def test_round_from_before_the_fork_resumes_from_a_checkpoint(source, tmp_path):
    """No state may hold the round's phase, which is another object in each fork."""
    run = fork_run(source, tmp_path / "fork", {"training.batch_size": 6})
    directory, scenario = tmp_path / "repeat", load_scenario(run.path / "scenario.toml")
    directory.mkdir()
    initialize_run_directory(directory, scenario, describe_inputs(scenario))
    run_until_killed(directory, 400, list(range(5, 400, 15)))
    run_scenario(directory, scenario=run.path / "scenario.toml", resume=True)
    assert_same_record(directory, run.path)


def list_term_causes(run, is_after_fork):
    fork_us = run.read_commit_times_s()[FORK_VERSION] * 1e6
    terms = [row for row in run.read_events() if isinstance(row, TermStarted)]
    return {row.cause for row in terms if (row.time_us > fork_us) == is_after_fork}


def test_fork_turns_handoff_off_and_on_again(source, tmp_path):
    run = fork_run(source, tmp_path / "off", {"round.handoff": False})
    assert count_equal_versions(run, source) > FORK_VERSION
    assert list_term_causes(run, False) == list_term_causes(source, False)
    assert "handoff" in list_term_causes(source, True) - list_term_causes(run, True)
    assert "rotation" in list_term_causes(run, True)
    assert run.summary["forks"][0]["changes"] == {"round.handoff": {"before": True, "after": False}}
    again = fork_run(run, tmp_path / "on", {"stop.max_versions": 8}, version=5)
    assert count_equal_versions(again, run) == 6
    assert {"handoff", "rotation"} <= list_term_causes(again, True)


def test_fork_changes_admission_and_its_scenario_repeats_it(tmp_path):
    (tmp_path / "policy.py").write_text(
        "class HighestFirst:\n    def get_priority(self, option): return -option.relay\n"
    )
    options = {"scenario": SCENARIO_PATH.with_name("tiny.toml")}
    settings = {"links.satellite_uplink_kbit_s": 0.1, "stop.max_versions": 6}
    source = run_scenario(tmp_path / "source", settings, **options)
    settings["admission.factory"] = f"{tmp_path / 'policy.py'}:HighestFirst"
    run = fork_run(source, tmp_path / "fork", settings, **options)
    assert count_equal_versions(run, source) > FORK_VERSION
    assert run.summary["final_digest"] != source.summary["final_digest"]
    run_scenario(tmp_path / "repeat", scenario=run.path / "scenario.toml")
    assert_same_record(tmp_path / "repeat", run.path)


def test_a_buffer_does_not_depend_on_placement_or_on_a_resume(tmp_path):
    settings = {"round.commit_rule": "buffer", "round.buffer_size": 2, "stop.max_versions": 30}
    whole = run_scenario(tmp_path / "whole", settings)
    run_scenario(tmp_path / "parts", settings | {"stop.max_versions": 12}, process_limit=9)
    run_scenario(tmp_path / "parts", settings, process_limit=3, resume=True)
    assert read_versions(tmp_path / "parts") == read_versions(whole.path)


def test_training_settings_follow_the_base_version(source, tmp_path):
    run = fork_run(source, tmp_path / "fork", {"training.steps_per_round": 5})
    last_steps = {}
    for row in run.read_history():
        if isinstance(row, StepSent):
            last_steps[row.base_version] = max(row.step, last_steps.get(row.base_version, 0))
    assert [last_steps[version] for version in range(5)] == [1, 1, 1, 4, 4]


def test_fork_keeps_the_optimizers_state(tmp_path):
    overrides = {"strategy.optimizer": "fedavgm", "record.payloads": True}
    source = run_scenario(tmp_path / "source", overrides)
    run = fork_run(source, tmp_path / "fork", overrides | {"strategy.learning_rate": 0.25})
    name, parent = f"payloads/state-{FORK_VERSION + 1:06d}.safetensors", FORK_VERSION
    assert (run.path / name).read_bytes() == (source.path / name).read_bytes()
    state = safetensors.numpy.load_file(run.path / name)
    for key, value in run.load_version(parent + 1).items():
        step = value - run.load_version(parent)[key]
        np.testing.assert_allclose(step, 0.25 * state[f"velocity.{key}"], atol=1e-6)


def test_fork_replaces_the_faults_from_its_version_on(source, tmp_path):
    fork_s = source.metrics[FORK_VERSION]["time_s"]
    faults = [
        {"kind": "pause", "at_s": 100, "targets": ["relay-0"], "duration_s": 10},
        {"kind": "crash", "at_s": fork_s + 1, "targets": ["region:north"], "duration_s": 10},
    ]
    run = fork_run(source, tmp_path / "fork", {"faults": faults})
    *earlier, added = run.summary["faults"]
    expected_times_s = [fault["time_s"] for fault in source.summary["faults"]]
    assert [fault["time_s"] for fault in earlier] == expected_times_s[: len(earlier)]
    assert earlier[-1]["time_s"] <= fork_s < expected_times_s[len(earlier)]
    assert (added["index"], added["time_s"]) == (1, pytest.approx(fork_s + 1, abs=1))
    assert run.summary["unfired_faults"] == [0]
    run_scenario(tmp_path / "repeat", scenario=run.path / "scenario.toml", process_limit=9)
    assert_same_record(tmp_path / "repeat", run.path)


def test_fork_is_extended_and_forked_again(source, tmp_path):
    overrides = {"training.learning_rate": 0.001}
    expected = fork_run(source, tmp_path / "expected", overrides)
    fork_run(source, tmp_path / "fork", overrides | {"stop.max_versions": 4})
    run = run_scenario(tmp_path / "fork", overrides, resume=True)
    assert_same_record(run.path, expected.path)
    second = fork_run(run, tmp_path / "second", {"training.learning_rate": 0.02}, version=5)
    assert [fork["version"] for fork in second.settings["before_fork"]] == [FORK_VERSION, 5]
    assert count_equal_versions(second, run) == 6


@pytest.mark.parametrize(
    ("overrides", "version", "message"),
    [
        ({"seed": 2}, 1, "seed was 1 and is now 2. A fork can change"),
        ({"round.duration_s": 200}, 1, "round.duration_s was 480.0 and is now 200.0"),
        ({"training.update_bits": 8}, 1, "training.update_bits = 8: must stay 32"),
        ({}, 7, "--at-version 7: expected a version of .* from 0 to 6"),
        ({}, None, "must be given together"),
        ({"stop.max_versions": 2}, 3, "exceeds stop.max_versions = 2"),
        ({"stop.max_time_s": 700}, 5, "version 5 committed at .* after stop.max_time_s = 700"),
        ({"stop.target_macro_recall": 0.01}, 5, "the replay did not reproduce version"),
    ],
)
def test_impossible_fork_is_refused_and_leaves_nothing(
    source, tmp_path, overrides, version, message
):
    versions = read_versions(source.path)
    with pytest.raises(InputError, match=message):
        fork_run(source, tmp_path / "fork", overrides, version)
    assert not (tmp_path / "fork").exists()
    assert read_versions(source.path) == versions


def test_run_with_an_unplanned_fault_is_forked_only_before_it(tmp_path):
    run_until_killed(tmp_path / "source", 2000, crash_s=600)
    source = load_run(tmp_path / "source")
    with pytest.raises(InputError, match="had an unplanned fault"):
        fork_run(source, tmp_path / "fork")
    run = fork_run(source, tmp_path / "fork", version=1)
    assert json.loads((run.path / "summary.json").read_text())["unplanned_faults"] == []


def test_results_name_each_fork_and_the_earlier_optimizer(source, tmp_path):
    first = fork_run(source, tmp_path / "first", {"strategy.optimizer": "fedavg"}, version=2)
    overrides = {"strategy.optimizer": "fedavg", "training.learning_rate": 0.1}
    run = fork_run(first, tmp_path / "second", overrides, version=4)
    assert run.summary["forks"] == [
        {
            "version": 2,
            "changes": {"strategy.optimizer": {"before": "adaptive", "after": "fedavg"}},
        },
        {"version": 4, "changes": {"training.learning_rate": {"before": 0.05, "after": 0.1}}},
    ]
    assert [(row["fork_version"], row["server_optimizer"]) for row in run.metrics[:6]] == [
        *[(None, "adaptive")] * 3,
        *[(2, "fedavg")] * 2,
        (4, "fedavg"),
    ]
    page = write_report(run.path).read_text(encoding="utf-8")
    assert "Server optimiser: adaptive" in page and "After the fork at version 2: fedavg" in page
    assert "training.learning_rate</td>" in page
    assert (run.path / "figures/timeline.csv").read_text().count("\nfork,") == 2
    assert "fork_version" in (run.path / "figures/recall_by_time.csv").read_text()


def test_version_after_the_time_limit_is_refused(source, tmp_path):
    overrides = {"stop.max_time_s": source.read_commit_times_s()[FORK_VERSION] - 5}
    with pytest.raises(InputError, match=r"after stop\.max_time_s"):
        fork_run(source, tmp_path / "fork", overrides | {"training.learning_rate": 0.01})


PLUGIN_SOURCE = """
from orbitsplit.learning.strategies import FedAvg

def create_strategy():
    return FedAvg(1.0)
"""


@pytest.mark.parametrize(
    "change", [{"training.learning_rate": 0.001}, {"training.steps_per_round": 1}], ids=str
)
def test_results_list_only_the_settings_that_the_user_changed(change, tmp_path):
    (tmp_path / "plugin.py").write_text(PLUGIN_SOURCE)
    settings = {"strategy.factory": f"{tmp_path}/plugin.py:create_strategy", "stop.max_versions": 2}
    original = run_scenario(tmp_path / "source", settings)
    run = fork_run(original, tmp_path / "fork", settings | change, version=1)
    assert "fixed_point_bits" in run.settings["training"]
    assert run.summary["forks"][0]["changes"].keys() == change.keys()
    page = write_report(run.path).read_text(encoding="utf-8")
    assert re.findall(r">((?:training|strategy)\.\w+)</td>", page) == list(change)


def test_fork_of_a_fork_makes_the_same_change_at_an_earlier_version(source, tmp_path):
    overrides = {"training.learning_rate": 0.01}
    late = fork_run(source, tmp_path / "late", overrides, version=4)
    expected = fork_run(source, tmp_path / "expected", overrides, version=1)
    actual = fork_run(late, tmp_path / "early", overrides, version=1)
    assert [fork["version"] for fork in actual.summary["forks"]] == [1]
    assert actual.summary["final_digest"] == expected.summary["final_digest"]
    copy = fork_run(late, tmp_path / "copy", version=1, scenario=late.path / "scenario.toml")
    assert copy.summary["final_digest"] == late.summary["final_digest"]


def test_fork_whose_round_exceeds_a_battery_is_refused(tmp_path):
    energy = {"deplete_batteries": True, "battery_wh": 0.0002, "solar_mw": 100}
    overrides = {f"energy.{key}": value for key, value in energy.items()} | {"stop.max_versions": 2}
    source = run_scenario(tmp_path / "source", overrides)
    with pytest.raises(InputError, match="that one round costs sensor-"):
        fork_run(source, tmp_path / "fork", overrides | {"training.steps_per_round": 400}, 1)
    assert not (tmp_path / "fork").exists()
