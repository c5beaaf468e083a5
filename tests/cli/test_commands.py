"""Each command's output and exit status."""

import json
import shutil
import subprocess
import sys

import numpy as np
import pytest
import soundfile

import orbitsplit
from orbitsplit.cli.formatting import describe_status
from orbitsplit.cli.main import get_exit_status

QUICK_OPTIONS = ("--no-verify", "--no-report", "--processes", 1)


def test_help_and_launcher_import_no_heavy_library():
    program = (
        "import sys, orbitsplit, orbitsplit.cli.main;"
        "orbitsplit.run_job, orbitsplit.run_sweep, orbitsplit.load_run, orbitsplit.read_status;"
        "print(sorted({'torch', 'matplotlib', 'dask', 'numpy'} & set(sys.modules)))"
    )
    assert subprocess.check_output([sys.executable, "-c", program], text=True).strip() == "[]"


def test_run_prints_progress_verdict_and_report_path(reference_run):
    directory, command = reference_run
    assert "aggregator satellite-" in command.stderr
    verdict_line, report_line = command.stdout.splitlines()[-2:]
    assert verdict_line.startswith("Verdict: no violation")
    assert report_line == f"Report: {directory / 'report.html'}"
    assert (directory / "report.html").is_file()
    assert not (directory / ".orbitsplit-cache").exists()


def test_status_of_finished_run(reference_run, start_command):
    status = json.loads(start_command("status", reference_run[0], "--json").expect_exit(0).stdout)
    assert status["state"] == "finished"
    assert status["version"] >= 4
    assert len(status["replicas"]) >= 5
    assert status["processes"] == []
    assert "State: finished" in start_command("status", reference_run[0]).expect_exit(0).stdout


@pytest.mark.parametrize(("options", "key"), [((), "client"), (("--links",), "byte_count")])
def test_history_prints_json_lines(reference_run, start_command, options, key):
    lines = start_command("history", reference_run[0], *options).expect_exit(0).stdout.splitlines()
    assert lines
    assert all(key in json.loads(line) for line in lines)


def test_history_of_one_contribution_is_in_causal_order(reference_run, start_command):
    command = start_command("history", reference_run[0], "--contribution", "relay-3.v1")
    names = [json.loads(line)["event"] for line in command.expect_exit(0).stdout.splitlines()]
    expected_names = ["version_adopted", "training_started", "step_sent", "step_applied"]
    expected_names += ["training_finished", "contribution_sent", "upload_sent"]
    expected_names += ["contribution_acknowledged", "contribution_merged"]
    assert [name for name in dict.fromkeys(names) if name in expected_names] == expected_names


def test_progress_names_the_version_of_a_lagging_recall():
    status = {"version": 3, "macro_recall": 0.25, "evaluated_version": 2}
    assert "version 3, recall 0.250 at version 2," in describe_status(status)
    assert "version 3, recall 0.250," in describe_status(status | {"evaluated_version": 3})


def test_verify_exits_with_1_on_a_violation(reference_run, start_command, tmp_path):
    directory = shutil.copytree(reference_run[0], tmp_path / "run")
    assert json.loads(start_command("verify", directory, "--json").expect_exit(0).stdout)["passed"]
    versions = directory / "versions"
    shutil.copy(versions / "000001.safetensors", versions / "000002.safetensors")
    assert "VIOLATED" in start_command("verify", directory).expect_exit(1).stdout


def test_recover_rebuilds_the_versions(reference_run, start_command, tmp_path):
    directory = reference_run[0]
    start_command("recover", directory, "--output", tmp_path).expect_exit(0)
    expected = {path.name: path.read_bytes() for path in directory.glob("versions/*.safetensors")}
    assert {path.name: path.read_bytes() for path in tmp_path.rglob("*.safetensors")} == expected
    start_command("recover", directory, "--output", tmp_path).expect_exit(2)


def test_init_does_not_overwrite(start_command, tmp_path):
    start_command("init", directory=tmp_path).expect_exit(0)
    assert {path.stem for path in tmp_path.glob("*.toml")} == {"scenario", "study", "sweep"}
    assert "already exists" in start_command("init", tmp_path).expect_exit(2).stderr


@pytest.mark.parametrize("name", ["status", "history", "verify"])
def test_reading_another_directory_is_invalid_input(start_command, tmp_path, name):
    assert str(tmp_path) in start_command(name, tmp_path).expect_exit(2).stderr


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        (("--set", "training.learning_rat=1"), "learning_rate"),
        (("--processes", 0), "--processes 0"),
        (
            ("--set", "data.species_per_relay=5"),
            "species_per_relay",
        ),  # Found by building the world.
    ],
)
def test_invalid_input_leaves_no_directory(
    start_command, tiny_scenario_path, tmp_path, options, expected_text
):
    command = start_command("run", tiny_scenario_path, "--output", tmp_path / "a" / "b", *options)
    assert expected_text in command.expect_exit(2).stderr
    assert "Traceback" not in command.stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("arguments", [("run",), ("run", "--resume"), ("sweep",)])
def test_existing_directory_is_not_changed(start_command, tiny_scenario_path, tmp_path, arguments):
    shutil.copy(tiny_scenario_path, tmp_path / "scenario.toml")
    command = start_command(*arguments, tiny_scenario_path, "--output", tmp_path).expect_exit(2)
    assert "already exists" in command.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["scenario.toml"]


def test_resuming_finished_run_only_reports_it(reference_run, start_command, tiny_scenario_path):
    directory = reference_run[0]
    summary = (directory / "summary.json").read_bytes()
    arguments = ("run", tiny_scenario_path, "--output", directory, "--resume", "--no-report")
    assert "Verdict: no violation" in start_command(*arguments).expect_exit(0).stdout
    refused = start_command(*arguments, "--set", "seed=2").expect_exit(2)
    assert "seed was 1 and is now 2" in refused.stderr
    assert (directory / "summary.json").read_bytes() == summary


def test_missed_target_exits_with_3(start_command, tiny_scenario_path, tmp_path):
    overrides = ("--set", "stop.target_macro_recall=1", "--set", "stop.max_versions=1")
    command = start_command(
        "run", tiny_scenario_path, "--output", tmp_path, *overrides, *QUICK_OPTIONS
    )
    assert "did not reach the target" in command.expect_exit(3).stdout


def test_violation_outranks_missed_target():
    assert get_exit_status(["target_not_reached"], True) == 1
    assert get_exit_status(["target_not_reached", "failed"], False) == 1
    assert get_exit_status(["target_not_reached", "finished"], False) == 3


def test_plan_prints_text_or_json(start_command, tiny_scenario_path):
    commands = [start_command("plan", tiny_scenario_path, *options) for options in ((), ["--json"])]
    assert "pass" in commands[0].expect_exit(0).stdout.lower()
    assert json.loads(commands[1].expect_exit(0).stdout)


def test_export_contacts_writes_each_format(start_command, tiny_scenario_path, tmp_path):
    arguments = ("export-contacts", tiny_scenario_path, "--duration-s", 600)
    assert start_command(*arguments).expect_exit(0).stdout.startswith("source,destination,start_s")
    assert (
        start_command(*arguments, "--format", "ion").expect_exit(0).stdout.startswith("a contact")
    )
    arguments += ("--format", "hdtn", "--output", tmp_path / "plan.json")
    start_command(*arguments).expect_exit(0)
    assert json.loads((tmp_path / "plan.json").read_text())["contacts"]
    assert "already exists" in start_command(*arguments).expect_exit(2).stderr


def test_import_audio_names_the_skipped_files(start_command, tmp_path):
    times_s = np.arange(32000) / 32000
    for species, frequency_hz in (("owl", 500), ("wren", 4000)):
        (tmp_path / species).mkdir()
        for index in range(3):
            samples = np.sin(2 * np.pi * (frequency_hz + 200 * index) * times_s) * times_s
            soundfile.write(tmp_path / species / f"{index}.wav", samples, 32000)
    (tmp_path / "owl" / "empty.wav").touch()
    output_path = tmp_path / "data.npz"
    command = start_command("import-audio", tmp_path, "--output", output_path, "--band-count", 16)
    assert "Found 7 files: 6 loaded, 1 skipped" in command.expect_exit(0).stdout
    assert "empty.wav" in command.stdout
    assert np.load(output_path)["train_images"].shape[1:] == (16, 32)


def test_help_is_not_truncated_and_version_is_printed(start_command):
    help_text = start_command("--help").expect_exit(0).stdout
    assert "..." not in help_text.partition("Commands:")[2]
    assert "default: 16000" in " ".join(
        start_command("import-audio", "--help").expect_exit(0).stdout.split()
    )
    assert start_command("--version").expect_exit(0).stdout.startswith("orbitsplit 0.")


def test_wrong_run_path_is_explained(reference_run):
    directory = reference_run[0]
    for path, message in (
        (directory / "absent", "it does not exist"),
        (directory / "scenario.toml", "it is a file"),
        (directory.parent, f"did you mean {directory}"),
    ):
        with pytest.raises(orbitsplit.InputError, match=message):
            orbitsplit.write_report(path)
    run = orbitsplit.load_run(directory)
    assert orbitsplit.read_status(run)["state"] == "finished"
    with pytest.raises(orbitsplit.InputError, match="no version 99; the run's last is 4"):
        run.load_version(99)
