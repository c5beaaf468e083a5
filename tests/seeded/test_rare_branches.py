"""Whole trials for the branches that at most a few percent of the seeds reach.

Each forces its branch by the order of events, and is judged like a seed.
"""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial

from orbitsplit.protocol.access.gateway_selection import GatewaySelector
from orbitsplit.protocol.aggregation.aggregator import Aggregator
from orbitsplit.protocol.stored import format_blob_key, read_record
from orbitsplit.records import events


def create_duplicate_trial(directory, monkeypatch):
    """Delay an upload until its relay, restarted with an empty disk, uploads that id again."""
    trial = create_trial(create_ring_scenario(directory, relay_count=1), 2 * WINDOW_S)
    handle_upload_part, delayed_parts = Aggregator.handle_upload_part, []
    run_faults = trial._run_faults

    def delay_first_payload(aggregator, gateway, part):
        if not delayed_parts or part.header == delayed_parts[0].header:
            delayed_parts.append(part)
            return
        if part.header.base_version == 0:
            for delayed_part in delayed_parts:
                handle_upload_part(aggregator, gateway, delayed_part)
        handle_upload_part(aggregator, gateway, part)

    def crash_relay_after_upload():
        while not delayed_parts:
            trial._simulation.run_slot()
        trial._simulation.crash_unplanned([trial.world.node_table.get_relay_node(0)], "empty")
        run_faults()

    monkeypatch.setattr(Aggregator, "handle_upload_part", delay_first_payload)
    monkeypatch.setattr(trial, "_run_faults", crash_relay_after_upload)
    return trial


def create_stale_upload_trial(directory, monkeypatch):
    """Cut off a relay that trains until later versions exist. Its link needs grants."""
    monkeypatch.setattr(GatewaySelector, "_are_uncontended", lambda *_: False)
    outage = {
        "kind": "link_outage",
        "trigger": "training_started",
        "targets": ["relay-0"],
        "duration_s": 3.5 * WINDOW_S,
    }
    overrides = {"faults": [outage], "round.max_staleness_versions": 0}
    return create_trial(create_ring_scenario(directory, overrides=overrides), 5 * WINDOW_S)


def create_corrupt_successor_trial(directory, monkeypatch):
    """Corrupt the strategy's state on the first successor, after it has stored the last record."""
    trial = create_trial(create_ring_scenario(directory), 2 * WINDOW_S)
    record_event, successors = trial.record_event, []

    def corrupt_first_successor(row):
        if isinstance(row, events.HandoffStarted) and not successors:
            successors.append(row.successor)
            record = read_record(trial._files.disks[row.successor].get)
            trial._files.corrupt_value(row.successor, format_blob_key(record.round.state_digest))
        record_event(row)

    monkeypatch.setattr(trial, "record_event", corrupt_first_successor)
    return trial


DIRECTED_TRIALS = {
    "refused_duplicate": create_duplicate_trial,
    "stale_before_upload": create_stale_upload_trial,
    "corrupt_blob_found": create_corrupt_successor_trial,
}


@pytest.mark.parametrize("branch", DIRECTED_TRIALS)
def test_directed_trial_reaches_its_branch_and_keeps_the_promises(branch, tmp_path, monkeypatch):
    trial = DIRECTED_TRIALS[branch](tmp_path, monkeypatch)
    trial.run()
    assert trial.world.branch_counts[branch]
