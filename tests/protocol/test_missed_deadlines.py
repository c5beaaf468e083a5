"""The deadlines of P4 in whole jobs, with slow satellites and outages."""

from pathlib import Path

import pytest

from orbitsplit import run_job


class MissedDeadlineError(Exception):
    pass


OPEN_MISS = pytest.mark.xfail(
    strict=True, raises=MissedDeadlineError, reason="a slow satellite delays P4"
)


@pytest.mark.parametrize(
    "name",
    [
        "two_slow_satellites",
        "two_losses_and_slow_replica",
        "slow_gateway_delays_delivery",
        pytest.param("aggregator_fault_after_gap", marks=OPEN_MISS),
        "uploads_share_slow_gateway",
        "uploads_share_longer_slowdown",
        "outage_ends_while_other_relays_are_idle",
    ],
)
def test_job_meets_its_deadlines(name, tmp_path):
    path = Path(__file__).parent / "cases" / f"{name}.toml"
    run = run_job(path, tmp_path / "run", process_limit=1, report=False)
    assert run.summary["status"] == "finished"
    violated = {check.promise for check in run.verdict.checks if check.violations}
    assert violated <= {"P4"}, run.verdict.format_text()
    if violated:
        raise MissedDeadlineError(run.verdict.format_text())
