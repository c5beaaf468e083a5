"""A job fails only for a true cause, and names what it has lost."""

from pathlib import Path

from tests.experiment.releases import resume_run

from orbitsplit.records.events import ContributionRefused

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "tiny.toml"


def run_with_faults(directory, faults, overrides=()):
    return resume_run(directory, {"faults": faults} | dict(overrides), SCENARIO_PATH)


def test_loss_of_the_record_names_it_and_violates_p2(tmp_path):
    storm = {"targets": ["satellites"], "at_s": 1300, "disk": "empty", "duration_s": 100}
    run = run_with_faults(tmp_path / "run", [storm])
    version = run.manifests[-1]["version"]
    assert version == 2 and run.summary["reason"].startswith(
        f"a client saw version {version}, but the record of the round that follows it is on no "
        "surviving satellite's disk, with 6 acknowledged contributions"
    )
    assert run.verdict.get_check("P2").violations == [
        f"6 contributions were acknowledged after version {version}, but are in no manifest and in "
        "no disk's record"
    ]


def test_failure_with_an_intact_record_keeps_p2(tmp_path):
    outage = {"kind": "pause", "targets": ["satellites"], "at_s": 1300}
    run = run_with_faults(tmp_path / "run", [outage], {"stop.max_commit_gap_s": 2000})
    check = run.verdict.get_check("P2")
    assert run.summary["status"] == "failed"
    assert check.passed and check.measures["uncommitted_count"] == 6


def test_repeated_refusal_of_one_result_is_no_divergence(tmp_path):
    """Each relay restarts twice with an old disk that still has its one corrupt result."""
    faults = [
        {"kind": "corrupt_update", "targets": ["relays"], "duration_s": 30, "scale": 1e12},
        {"kind": "link_outage", "targets": ["relays"], "at_s": 100, "duration_s": 1300},
        *(
            {"targets": ["relays"], "at_s": time_s, "duration_s": 1, "disk": "old"}
            for time_s in (1500, 1600)
        ),
    ]
    overrides = {"training.sensor_step_s": 300, "stop.max_versions": 1}
    run = run_with_faults(tmp_path / "run", faults, overrides)
    refusals = [row for row in run.read_relay_history() if isinstance(row, ContributionRefused)]
    assert len(refusals) == 3 * len({(row.relay, row.payload_digest) for row in refusals}) == 18
    assert run.summary["status"] == "finished"
