"""P4 expects no commit from a relay whose result on the latest version was refused as not valid."""

import pytest
from tests.protocol.harness import WINDOW_S
from tests.seeded.agreement import list_checker_violations
from tests.verify.test_usable_sensors import run_trial

from orbitsplit.protocol.training import trainer
from orbitsplit.units import SECOND_US
from orbitsplit.verify import verify_run

OTHER_SENSORS = [f"sensor-{index}" for index in range(3, 9)]
OUTAGE = {"kind": "link_outage", "targets": OTHER_SENSORS, "at_s": 200, "duration_s": 6 * WINDOW_S}
CORRUPTION = {"kind": "corrupt_update", "scale": 1e4, "targets": ["relay-0"]}


def count_commit_gaps(run_directory):
    """Return the violations of rules 1 and 2 that `verify` finds, and those of `checker/`."""
    texts = verify_run(run_directory).get_check("P4").violations
    return (
        sum("no version was committed" in text for text in texts),
        sum("no commit from" in text for text in list_checker_violations(run_directory)),
    )


@pytest.mark.parametrize("scale", [1e4, 1e12], ids=["norm_limit", "out_of_range"])
def test_gap_in_which_only_a_refused_relay_can_train_is_not_eligible(tmp_path, scale):
    settings = {"faults": [OUTAGE, CORRUPTION | {"scale": scale}], "strategy.max_update_norm": 20}
    run_directory = run_trial(tmp_path, settings)
    assert verify_run(run_directory).get_check("P4").measures["max_gap_s"] > 5 * WINDOW_S
    assert count_commit_gaps(run_directory) == (0, 0)


@pytest.mark.parametrize(
    ("idle_relays", "faults"),
    [((1, 2), [CORRUPTION]), ((0,), [OUTAGE, CORRUPTION | {"duration_s": 100}])],
)
def test_refusal_excuses_no_other_relay_or_version(tmp_path, monkeypatch, idle_relays, faults):
    """Relay 0 is refused throughout while the others idle, or only before it idles itself."""
    select_sensors = trainer.select_sensors

    def select_none_in_gap(environment, relay, now_us, *arguments):
        is_idle = relay in idle_relays and 100 < now_us / SECOND_US < 900
        return [] if is_idle else select_sensors(environment, relay, now_us, *arguments)

    monkeypatch.setattr(trainer, "select_sensors", select_none_in_gap)
    settings = {"faults": faults, "strategy.max_update_norm": 20}
    assert count_commit_gaps(run_trial(tmp_path, settings)) == (1, 1)
