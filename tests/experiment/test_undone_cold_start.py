"""A sweep undoes an attempt during which a factory's file was rewritten, also without a replay."""

import os
import shutil

import pytest
from tests.experiment.interruptions import assert_same_record, read_versions
from tests.experiment.releases import resume_sweep

from orbitsplit.experiment.continuation import installation
from orbitsplit.experiment.scheduler import Scheduler
from orbitsplit.records.events import ContributionAcknowledged
from orbitsplit.records.layout import FINAL_WATERMARK_FILE
from orbitsplit.records.log import encode_frame, read_rows

MODEL_SOURCE = """
from torch import nn

def create(input_shape, class_count, settings_path):
    return nn.Sequential(nn.Conv2d(1, 2, 3), nn.Flatten(), nn.Linear(72, class_count))
"""


def raise_interrupt(*arguments):
    raise KeyboardInterrupt


@pytest.mark.parametrize("interrupted_function", [None, "sync_tree", "move_entry"])
def test_cold_start_is_repeated_after_a_rewritten_input(
    tmp_path, monkeypatch, interrupted_function
):
    (tmp_path / "model.py").write_text(MODEL_SOURCE)
    (settings_path := tmp_path / "settings.json").write_text("{}")
    overrides = {
        "model.factory": f"{tmp_path}/model.py:create",
        "model.arguments.settings_path": str(settings_path),
    }
    directory = resume_sweep(tmp_path / "sweep", overrides).jobs[0].directory
    rows = list(read_rows(directory / "history/relay-0.log"))
    row = next(row for row in rows if isinstance(row, ContributionAcknowledged))
    row.time_us += 1  # No replay reproduces this outcome, as after an upgrade.
    (directory / "history/relay-0.log").write_bytes(b"".join(encode_frame([row]) for row in rows))
    (directory / FINAL_WATERMARK_FILE).unlink()
    shutil.copytree(tmp_path / "sweep", tmp_path / "expected")
    overrides["stop.max_versions"] = 7
    expected = resume_sweep(tmp_path / "expected", overrides).jobs[0]
    assert expected.summary["cold_start_count"] == 1

    def rewrite_and_end(scheduler, job, result, end_attempt=Scheduler._end_attempt):
        if result.outcome == "completed":
            os.utime(settings_path, (1, 1))  # Only the first call changes the time stamp.
        end_attempt(scheduler, job, result)

    monkeypatch.setattr(Scheduler, "_end_attempt", rewrite_and_end)
    if interrupted_function:  # The undo ends before or after it writes its installation's plan.
        with monkeypatch.context() as patch:
            patch.setattr(installation, interrupted_function, raise_interrupt)
            with pytest.raises(KeyboardInterrupt):
                resume_sweep(tmp_path / "sweep", overrides)
    job = resume_sweep(tmp_path / "sweep", overrides).jobs[0]
    assert job.summary["status"] == "finished", job.summary["reason"]
    if not interrupted_function:
        assert "an input file was rewritten while the job ran" in job.restart_reasons
    assert read_versions(directory) == read_versions(expected.directory)
    assert job.verdict.passed
    if interrupted_function != "sync_tree":  # Without a plan, the job makes another cold start.
        assert_same_record(directory, expected.directory)
