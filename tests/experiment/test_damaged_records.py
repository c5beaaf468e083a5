"""A command on a run with one damaged record gives the right result, or names that file."""
# ruff: noqa: F811

import io
import json
import os
import shutil

import pytest
from tests.disk_damage import flip_bit
from tests.experiment.interruptions import assert_same_record
from tests.experiment.releases import read_file_states
from tests.experiment.test_mixed_records import damage_file, mix_stages, resume_job, stages  # noqa: F401

from orbitsplit import InputError, JobError, load_run, load_scenario, run_job, verify_run
from orbitsplit.experiment.job.final_records import check_final_records
from orbitsplit.records.export import write_history
from orbitsplit.simulation.world import build_world


def replace_text(path, text, replacement):
    content = path.read_text()
    assert text in content
    path.write_text(content.replace(text, replacement, 1))


def test_violation_names_the_file_that_fails_its_checksum(stages, tmp_path):
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    os.truncate(path := directory / "contacts.csv", path.read_text().index("\n", 500) + 1)
    check = verify_run(directory).get_check("F2")
    assert not check.passed and "contacts.csv differs from its SHA-256" in check.detail


@pytest.mark.parametrize("name", ["versions/000001.jsoo", "audit/000000.safetensors"])
def test_resume_needs_no_file_that_only_a_damaged_checksum_line_names(stages, tmp_path, name):
    directory = mix_stages(stages, tmp_path / "run")
    original_name = name.replace("jsoo", "json").replace("000000", "000001")
    replace_text(directory / "checksums.sha256", original_name, name)
    assert resume_job(directory).summary["status"] == "finished"
    assert_same_record(directory, stages / "complete")


def test_error_names_metrics_with_a_damaged_header(stages, tmp_path):
    flip_bit((directory := mix_stages(stages, tmp_path / "run")) / "metrics.csv", 0)
    with pytest.raises(InputError, match=r"metrics\.csv"):
        verify_run(directory)


@pytest.mark.parametrize("value", ["05", "7"])
def test_refusal_names_damaged_inputs(stages, tmp_path, value):
    path = mix_stages(stages, tmp_path / "run") / "inputs.json"
    replace_text(path, '"training.batch_size": "4"', f'"training.batch_size": "{value}"')
    with pytest.raises(InputError, match=r"inputs\.json"):
        resume_job(path.parent)


def test_refusal_names_a_damaged_run_file(stages, tmp_path):
    path = mix_stages(stages, tmp_path / "run") / "run.json"
    digest = json.loads(path.read_text())["resolved_inputs"]["relays"]
    replace_text(path, digest, digest[::-1])
    with pytest.raises(InputError, match=r"run\.json differs from its SHA-256"):
        resume_job(path.parent)


def test_export_names_a_damaged_final_watermark(stages, tmp_path):
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    replace_text(directory / "final-watermark.json", 'relay-0.log":', 'relay-0.log":9')
    with pytest.raises(InputError, match=r"final-watermark\.json differs from its SHA-256"):
        write_history(
            load_run(directory), io.StringIO(), links=False, fleet=False, contribution=None
        )


def test_empty_scenario_is_named_and_refuses_no_resume(stages, tmp_path):
    os.truncate((directory := mix_stages(stages, tmp_path / "run")) / "scenario.toml", 0)
    with pytest.raises(InputError, match=r"scenario\.toml: it has no setting"):
        verify_run(directory)
    resume_job(directory)
    assert_same_record(directory, stages / "complete")


@pytest.mark.parametrize("name", ["000001.json", "000001.safetensors"])
def test_verify_names_an_unreadable_version(stages, tmp_path, name):
    damage_file(mix_stages(stages, tmp_path / "run") / "versions" / name, "read_error")
    with pytest.raises(OSError, match=name):
        verify_run(tmp_path / "run")


@pytest.mark.parametrize("overrides", [{}, {"stop.max_versions": 8}])
@pytest.mark.parametrize("text", ['"stop_time_s": ', '"stop_time_s', '"status": "'])
def test_damaged_summary_is_refused_until_it_is_deleted(stages, tmp_path, text, overrides):
    """It has another value, another key, or a status that is not complete."""
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    replace_text(directory / "summary.json", text, f"{text}-")
    states = read_file_states(directory)
    with pytest.raises(InputError, match=r"summary\.json differs from .* delete it and resume"):
        resume_job(directory, overrides)
    assert read_file_states(directory) == states
    if not overrides:
        (directory / "summary.json").unlink()
        resume_job(directory)
        assert_same_record(directory, stages / "complete")


def test_limit_that_is_raised_in_the_runs_own_scenario_extends_it(stages, tmp_path):
    path = shutil.copytree(stages / "complete", tmp_path / "run") / "scenario.toml"
    replace_text(path, "max_versions = 6", "max_versions = 7")
    run = run_job(path, path.parent, resume=True, process_limit=1, report=False)
    assert run.settings["stop"]["max_versions"] == run.final_version == 7
    assert not any(check.omissions for check in run.verdict.checks)


def test_resume_restores_the_scenario_of_a_complete_job(stages, tmp_path):
    path = shutil.copytree(stages / "complete", tmp_path / "run") / "scenario.toml"
    replace_text(path, "batch_size = 4", "batch_size = 5")
    resume_job(path.parent)
    assert path.read_bytes() == (stages / "complete/scenario.toml").read_bytes()


def test_final_check_fails_a_job_with_a_damaged_run_file(stages, tmp_path):
    directory = shutil.copytree(stages / "complete", tmp_path / "run")
    world = build_world(load_scenario(directory / "scenario.toml"))
    assert "run.json" in check_final_records(world, directory, 0, is_replayable=True)
    replace_text(directory / "run.json", '"cpu": "', '"cpu": "-')
    with pytest.raises(JobError, match=r"run\.json differs"):
        check_final_records(world, directory, 0, is_replayable=True)


def test_relays_model_names_the_sum_that_has_lost_that_relay(stages, tmp_path):
    """Its tensors of an earlier version would take their place."""
    run = load_run(shutil.copytree(stages / "complete", tmp_path / "run"))
    relay = int(run.manifests[6]["contributions"][0]["relay"].removeprefix("relay-"))
    path = run.path / "audit/000006.safetensors"
    content = path.read_bytes()
    assert b'relays"' in content
    path.write_bytes(content.replace(b'relays"', b'relayr"', 1))
    with pytest.raises(InputError, match=r"audit/000006\.safetensors differs"):
        run.load_version(6, relay)


def test_damaged_version_is_refused_as_initial_weights(stages, tmp_path):
    path = load_run(shutil.copytree(stages / "complete", tmp_path / "run")).get_version_path(2)
    flip_bit(path, path.stat().st_size - 4)
    with pytest.raises(InputError, match=r"000002\.safetensors differs"):
        resume_job(tmp_path / "tuned", {"model.initial_weights_path": str(path)})


def test_repetition_names_a_changed_scenario(stages, tmp_path, caplog):
    path = shutil.copytree(stages / "complete", tmp_path / "run") / "scenario.toml"
    replace_text(path, "max_versions = 6", "max_versions = 1")
    assert run_job(path, tmp_path / "other", process_limit=1, report=False).final_version == 1
    assert f"{path} has changed" in caplog.text
