"""Statements that are harmless in a training script are harmless in a plug-in."""

import json
import subprocess
import sys

from tests.experiment.studies import (
    MODEL_SETTINGS,
    STRATEGY_SETTINGS,
    format_model,
    format_strategy,
    run_study,
    write_study,
)


def test_property_is_not_evaluated(run_tiny, write_plugin):
    source = """
        class Plugin:
            step_count = 0

            @property
            def mean_loss(self):
                return 1 / self.step_count

            def compute_loss(self, logits, targets, context):
                return logits.square().mean()
        """
    overrides = {"training.algorithm_factory": write_plugin(source), "stop.max_versions": 1}
    assert run_tiny("run", overrides).summary["status"] == "finished"


def test_thread_count_cannot_be_raised(run_tiny, write_plugin, tmp_path):
    """A forked worker would wait for its parent's OpenMP threads."""
    source = f"""
        import torch

        torch.set_num_threads(2)

        class Plugin:
            def compute_loss(self, logits, targets, context):
                counts = [torch.get_num_threads()]
                torch.set_num_threads(3)
                with open("{tmp_path}/counts.txt", "a") as stream:
                    print(*counts, torch.get_num_threads(), file=stream)
                torch.set_num_threads(1)  # So that a failure is no deadlock.
                return logits.square().mean()
        """
    overrides = {"training.algorithm_factory": write_plugin(source), "stop.max_versions": 1}
    assert run_tiny("run", overrides, process_limit=4).summary["status"] == "finished"
    assert set((tmp_path / "counts.txt").read_text().split()) == {"1"}


def test_exception_may_name_a_file_that_is_not_utf8(run_tiny, write_plugin):
    source = """
        import os

        class Plugin:
            def get_priority(self, option):
                if option.arrived_s > 100:
                    raise ValueError(os.fsdecode(b"caf\\xe9.wav"))
                return 0
        """
    overrides = {"admission.factory": write_plugin(source)}
    assert "caf\\udce9.wav" in run_tiny("run", overrides, process_limit=4).summary["reason"]


def test_printed_text_stays_out_of_json(tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    header = "import ctypes; print('hello'); ctypes.CDLL(None).puts(b'native')"
    files = {"model.py": format_model(header, "1"), "strategy.py": format_strategy(header, "1")}
    write_study(tmp_path, MODEL_SETTINGS + STRATEGY_SETTINGS, files)
    run = run_study(tmp_path)
    paths = {"plan": tmp_path / "scenario.toml", "verify": run.path, "evaluate": run.path}
    for name, path in paths.items():
        command = [sys.executable, "-m", "orbitsplit", name, path, "--json"]
        process = subprocess.run(command, check=True, capture_output=True, text=True)
        assert json.loads(process.stdout)
        assert "hello" in process.stderr
