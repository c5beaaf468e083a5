"""A job that a limit has stopped keeps its stop and its costs if only its target changes."""

import pytest
from tests.experiment.releases import resume_run

from orbitsplit import verify_run
from orbitsplit.records.layout import DIVERGENCE_FILE

KEYS = ("reason", "stop_time_s", "max_commit_gap_s", "final_digest", "version_count")
TARGET = {"stop.target_macro_recall": 0.99, "training.learning_rate": 1e-9}


def resume_without_replay(directory, overrides):
    """As after an upgrade."""
    (directory / DIVERGENCE_FILE).parent.mkdir()
    (directory / DIVERGENCE_FILE).write_text("the replay failed")
    return resume_run(directory, overrides).summary


def test_higher_target_runs_nothing(tmp_path):
    expected = resume_run(tmp_path / "run", TARGET).summary
    assert expected["status"] == "target_not_reached"
    overrides = TARGET | {"stop.target_macro_recall": 0.995}
    assert resume_without_replay(tmp_path / "run", overrides) == expected


@pytest.mark.parametrize("limit", [{"stop.max_versions": 2}, {"stop.max_time_s": 1000}], ids=str)
def test_cold_start_after_a_removed_target_keeps_the_stop(tmp_path, limit):
    expected = resume_run(tmp_path / "run", TARGET | limit).summary
    overrides = TARGET | limit | {"stop.target_macro_recall": 0}
    actual = resume_without_replay(tmp_path / "run", overrides)
    assert (actual["status"], actual["cold_start_count"]) == ("finished", 1)
    assert [actual[key] for key in KEYS] == [expected[key] for key in KEYS]


@pytest.mark.parametrize(
    ("initial", "raised"),
    [
        ({"stop.max_time_s": 1000}, {"stop.max_time_s": 1001}),
        ({"stop.max_time_s": 1000}, {"stop.max_time_s": 1450}),  # after a version of the drain
        ({"stop.target_macro_recall": 0.1}, {"stop.target_macro_recall": 0.2}),
        ({"stop.target_macro_recall": 0.1, "stop.max_versions": 2}, TARGET),
        ({"stop.target_macro_recall": 0.1, "stop.max_time_s": 990}, TARGET),
    ],
)
def test_stop_that_precedes_a_cold_start_has_its_own_time(tmp_path, initial, raised):
    resume_run(tmp_path / "run", TARGET | initial)
    expected = resume_run(tmp_path / "expected", TARGET | initial | raised).summary
    actual = resume_without_replay(tmp_path / "run", TARGET | initial | raised)
    assert [actual[key] for key in KEYS] == [expected[key] for key in KEYS]
    assert actual["cold_start_count"] == 1 and verify_run(tmp_path / "run").passed
