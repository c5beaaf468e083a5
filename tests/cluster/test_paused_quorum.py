"""A lost machine of a spread job can have two replicas, while a scheduled fault pauses a third."""

import pytest

import orbitsplit

OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a paused replica counts towards the quorum"
)


@pytest.mark.parametrize("kind", ["crash", pytest.param("pause", marks=OPEN_BUG)])
def test_job_continues_without_the_aggregator_and_two_replicas(scenario_path, tmp_path, kind):
    machine_loss = '{at_s=300, targets=["replica", "replica"], disk="empty", duration_s=1}'
    overrides = [
        f'faults=[{machine_loss}, {{at_s=300, kind="{kind}", targets=["aggregator"]}}]',
        "stop.max_commit_gap_s=3000",
        "stop.max_versions=2",
    ]
    run = orbitsplit.run_job(
        scenario_path, tmp_path / "run", overrides=overrides, process_limit=1, report=False
    )
    assert (run.summary["status"], run.summary["cold_start_count"]) == ("finished", 1)
