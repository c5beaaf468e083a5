"""Whole jobs on real orbits, with slow crosslinks or a slow aggregator."""

import itertools
from pathlib import Path

import pytest

from orbitsplit.experiment.sweep.launcher import run_job
from orbitsplit.records import events

CASE_DIRECTORY = Path(__file__).parent / "cases"


def run_case(name, tmp_path, overrides=()):
    result = run_job(
        CASE_DIRECTORY / f"{name}.toml",
        tmp_path / "run",
        overrides=overrides,
        process_limit=1,
        report=False,
    )
    assert result.summary["status"] == "finished"
    assert result.verdict.passed, result.verdict
    return result


def select_events(result, row_type):
    return [row for row in result.read_events() if isinstance(row, row_type)]


@pytest.mark.parametrize(
    "name", ["handoff_livelock", "handoff_deposes_aggregator", "no_takeover_reserve"]
)
def test_only_a_crash_causes_a_takeover_or_a_failed_handoff(name, tmp_path):
    result = run_case(name, tmp_path)
    crash_count = len(select_events(result, events.FaultFired))
    causes = [row.cause for row in select_events(result, events.TermStarted)]
    assert causes.count("takeover") == crash_count > 0
    assert (
        len(select_events(result, events.HandoffStarted)) <= causes.count("handoff") + crash_count
    )


@pytest.mark.parametrize("name", ["degraded_aggregator", "unrelated_partition", "brief_outage"])
def test_slow_aggregator_is_replaced_within_half_a_window(name, tmp_path):
    result = run_case(name, tmp_path)
    fault = select_events(result, events.FaultFired)[0]
    term = next(
        row for row in select_events(result, events.TermStarted) if row.time_us > fault.time_us
    )
    assert term.satellite not in fault.nodes
    assert term.time_us - fault.time_us < result.info["pass_window_s"] * 1e6 / 2


@pytest.mark.parametrize("kbit_s", [200, 500])
def test_every_handoff_starts_a_term_before_the_pass_ends(kbit_s, tmp_path):
    overrides = {"faults": [], "links.crosslink_kbit_s": kbit_s, "stop.max_versions": 10}
    result = run_case("handoff_livelock", tmp_path, overrides)
    offers = select_events(result, events.HandoffStarted)
    terms = select_events(result, events.TermStarted)
    assert len(offers) >= 8
    assert [row.successor for row in offers] == [row.satellite for row in terms[1:]]
    for term, next_term in itertools.pairwise(terms):
        assert next_term.cause == "handoff"
        assert term.anchor_region < 0 or next_term.time_us <= term.pass_end_us
