"""A job that waits during an outage names it."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial

from orbitsplit.simulation.main_loop import Simulation


@pytest.mark.parametrize("kind", ["link_outage", "pause", "crash"])
def test_wait_names_the_outage_while_it_lasts(tmp_path, monkeypatch, kind):
    texts, run_slot = {}, Simulation.run_slot

    def record_wait(simulation):
        run_slot(simulation)
        texts[simulation.now_us / 10**6] = simulation.describe_wait()

    monkeypatch.setattr(Simulation, "run_slot", record_wait)
    fault = {"kind": kind, "targets": ["relays"], "at_s": 130, "duration_s": 200}
    create_trial(create_ring_scenario(tmp_path, overrides={"faults": [fault]}), 4 * WINDOW_S).run()
    named_s = [time_s for time_s, text in texts.items() if "outage: 3 of 3 relays" in text]
    assert named_s == [time_s for time_s in texts if 130 <= time_s < 330] != []
