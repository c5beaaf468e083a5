"""An old disk twice returns the same undecided contribution, which must get the same outcome."""

from collections import defaultdict
from types import SimpleNamespace

from tests.protocol.harness import create_trial
from tests.seeded.promises import select_rows

from orbitsplit.protocol.access.contribution import read_contribution
from orbitsplit.records import events
from orbitsplit.scenario import load_scenario

SETTINGS = {
    "strategy.optimizer": "fedavg",
    "stop.target_macro_recall": 0,
    "fleet.sensors_per_relay": 1,
    "fleet.regions": [
        {"name": "valley", "latitude_deg": 10, "longitude_deg": 10, "relay_count": 3}
    ],
    "constellation": {"satellite_count": 12, "plane_count": 1, "phasing": 0, "altitude_km": 1500},
    "links": {"always_connected": True, "crosslink_range_km": 9000},
    "mobility.mobile_fraction": 0,
    "training": {
        "sensors_per_round": 1,
        "steps_per_round": 1,
        "batch_size": 1,
        "sensor_step_s": 60,
    },
    "training.learning_rate": 0.005,
    "data.clips_per_sensor": 4,
    "data.synthetic": {
        "train_clips_per_class": 4,
        "test_clips_per_class": 1,
        "image_shape": [16, 16],
    },
    "model.conv_channels": [4, 4],
}
ROLLBACKS = [
    {"kind": "link_outage", "targets": ["relay-0"], "at_s": 510, "duration_s": 600},
    *(
        {"targets": ["relay-0"], "at_s": at_s, "duration_s": 5, "disk": disk}
        for at_s, disk in ((1000, "intact"), (1100, "empty"), (1440, "old"), (2000, "old"))
    ),
]


def choose_state(states):
    """An old disk is always the last one with the contribution on version 1."""
    for state in reversed(states):
        contribution, _ = read_contribution(state.get)
        if contribution and contribution.header.base_version == 1:
            return state
    return states[0]


def test_payload_that_two_rollbacks_return_has_one_outcome():
    settings = {"round.max_staleness_versions": 2, "faults": ROLLBACKS}
    trial = create_trial(load_scenario(None, SETTINGS | settings), 2500)
    trial._files._generator = SimpleNamespace(choice=choose_state)
    trial.simulate()
    outcomes = defaultdict(list)
    row_types = events.ContributionAcknowledged | events.ContributionRefused
    for row in select_rows(trial.read_history(), row_types | events.ContributionSuperseded):
        outcome = getattr(row, "reason", None) or row.version
        outcomes[row.relay, row.base_version, row.payload_digest].append(outcome)
    assert max(map(len, outcomes.values())) > 1
    assert all(len(set(items)) == 1 for items in outcomes.values())
