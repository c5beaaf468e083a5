"""Jobs at the limits of the kernel, SQLite and PyTorch."""

import json

THREADED_MODEL_SOURCE = """
import torch
from torch import nn

torch.set_num_threads(4)

def create_model(input_shape, class_count):
    torch.set_num_threads(4)
    torch.randn(600, 600).exp().sum()  # starts OpenMP's threads, if there are several
    return nn.Sequential(
        nn.Conv2d(input_shape[0], 32, 3, padding=1),
        nn.Conv2d(32, 64, 3, padding=1),
        nn.Tanh(),
        nn.Flatten(),
        nn.Linear(64 * input_shape[1] * input_shape[2], class_count),
    )
"""


def test_factory_that_raises_the_thread_count(start_command, tiny_scenario_path, tmp_path):
    model_path = tmp_path / "model.py"
    model_path.write_text(THREADED_MODEL_SOURCE)
    start_command(
        *("run", tiny_scenario_path, "--output", tmp_path / "run", "--processes=3", "--no-report"),
        *(f"--set=model.factory={model_path}:create_model", "--set=stop.max_versions=1"),
    ).expect_exit(0)
    assert json.loads((tmp_path / "run/summary.json").read_text())["unplanned_faults"] == []


def test_output_directory_longer_than_a_socket_path(start_command, tiny_scenario_path, tmp_path):
    directory = tmp_path / ("a" * 200) / "r u?n#%41"
    start_command(
        "run", tiny_scenario_path, "--output", directory, "--processes=3", "--no-report"
    ).expect_exit(0)


def test_output_directory_too_long_for_sqlite(start_command, tiny_scenario_path, tmp_path):
    directory = tmp_path / ("a" * 250) / ("b" * 250)
    command = start_command("run", tiny_scenario_path, "--output", directory).expect_exit(2)
    assert "use a shorter output directory" in " ".join(command.stderr.split())


def test_too_few_descriptors(start_command, tiny_scenario_path, tmp_path):
    command = start_command(
        *("run", tiny_scenario_path, "--output", tmp_path / "run", "--no-report"),
        shell_prefix="ulimit -n 50 && exec",
    ).expect_exit(1)
    assert "ulimit -n is 50" in " ".join((command.stdout + command.stderr).split())


def test_failed_write_in_one_process_is_reported(start_command, tiny_scenario_path, tmp_path):
    command = start_command(
        *("run", tiny_scenario_path, "--output", tmp_path / "run", "--processes=1", "--no-report"),
        shell_prefix="ulimit -f 2000 && exec",
    ).expect_exit(1)
    assert "disk I/O error" in (tmp_path / "run/summary.json").read_text(), command.stderr
