"""`checker/` passes jobs with sensor types, and reports planted faults in their times and totals."""

import copy
import importlib

import pytest

import orbitsplit

FAULTS = {
    "mobility": {"mobile_fraction": 0.5, "mean_dwell_s": 60},
    "links.loss_fraction": 0.05,
    "training.scheme": "splitfed_v1",
    "faults": [{"kind": "crash", "targets": ["relay-0", "sensor-7"], "at_s": 20, "duration_s": 30}],
}


@pytest.fixture(scope="module")
def checker(repository_directory):
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(repository_directory / "checker")
        return importlib.import_module("check_promises")


@pytest.fixture(scope="module")
def load_records(checker, repository_directory, tmp_path_factory):
    def load(overrides):
        run = orbitsplit.run_job(
            repository_directory / "tests/scenarios/sensor_types.toml",
            tmp_path_factory.mktemp("types") / "run",
            overrides={"record.payloads": True} | overrides,
            process_limit=1,
            report=False,
        )
        assert run.verdict.passed, run.verdict.format_text()
        return checker.RunRecords(run.path)

    return load


@pytest.fixture(scope="module")
def records(load_records):
    return load_records({})


def list_violations(checker, records, checks):
    return [text for check in checks for text in checker.run_check(check, records)[1]]


def test_job_with_faults_passes(checker, load_records):
    records = load_records(FAULTS)
    checks = [check for check in checker.list_checks(records) if "durability" not in check.__name__]
    assert not list_violations(checker, records, checks)
    assert records.counts["types"] == 2 and records.events["step_abandoned"]


def lengthen_allowed_training(run):
    run.sensor_events["sensors_available"][0]["periods"][0]["training_s"] = 39  # all types together


def lose_trained_clips(run):
    run.summary["sensor_types"]["second"]["trained_clip_count"] -= 4


def move_sensor_to_other_row(run):
    run.summary["sensor_types"]["second"]["sensor_count"] += 1


def slow_down_type(run):
    run.scenario["sensors"]["types"][1]["kbit_s"] = 1


@pytest.mark.parametrize(
    ("plant_fault", "message"),
    [
        (slow_down_type, "sensor-3 took a step in 12 s, but its type needs 22 s"),
        (lengthen_allowed_training, "is allowed 39 s, which no type needs"),
        (lose_trained_clips, "trained clips, but the versions have"),
        (move_sensor_to_other_row, "the type second has 6 sensors"),
    ],
)
def test_planted_fault_is_reported(checker, records, plant_fault, message):
    assert not list_violations(checker, records, checker.sensor_types.CHECKS)
    assert records.counts["steps"] and records.counts["periods"]
    plant_fault(planted := copy.deepcopy(records))
    assert message in "\n".join(list_violations(checker, planted, checker.sensor_types.CHECKS))
