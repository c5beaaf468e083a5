"""A former replica deletes the blobs that only its outdated record names."""

from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial

from orbitsplit.protocol.consensus import leader
from orbitsplit.protocol.stored import read_blob, read_record


def run_ring(directory, overrides=()):
    """Return by satellite how far its record lags, and whether it has the strategy's state."""
    directory.mkdir()
    scenario = create_ring_scenario(directory, satellite_count=24, overrides=overrides)
    (trial := create_trial(scenario, 12 * WINDOW_S)).run()
    records = [(record, disk) for disk in trial.list_disks() if (record := read_record(disk))]
    return trial.versions, [
        (
            len(trial.versions) - 1 - record.round.versions[-1].number,
            read_blob(disk, record.round.state_digest) is not None,
        )
        for record, disk in records
    ]


def test_only_outdated_records_lose_their_state_and_no_version_changes(tmp_path, monkeypatch):
    expected_versions, states = run_ring(tmp_path / "short")
    assert all(has_state for _, has_state in states)
    monkeypatch.setattr(leader, "MIN_ANNOUNCED_VERSION", 0)
    versions, states = run_ring(tmp_path / "long")
    assert [item.version for item in versions] == [item.version for item in expected_versions]
    assert {has_state for lag, has_state in states if lag == 0} == {True}
    assert {has_state for lag, has_state in states if lag > 2} == {False}


def test_former_replicas_of_a_median_release_their_blobs_from_the_first_version(tmp_path):
    _, states = run_ring(tmp_path / "median", {"strategy.aggregation": "median"})
    assert {has_state for lag, has_state in states if lag == 0} == {True}
    assert {has_state for lag, has_state in states if lag > 2} == {False}
