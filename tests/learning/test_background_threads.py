"""What another thread changes is no state of a layer, unless a result depends on it."""

import pytest
from tests.plugins.test_rare_effects import build_model_learner, compute_update

from orbitsplit import InputError

HEADER = """
import os, threading, time

class Monitor:
    tick_count = call_count = 0

    def count_ticks(self):
        while os.getenv("RUNS_MONITOR"):
            self.tick_count += 1
            time.sleep(0.001)

    def count_call(self):
        self.call_count += 1
        return 1

monitor = Monitor()
threading.Thread(target=monitor.count_ticks, daemon=True).start()
"""


@pytest.fixture(autouse=True)
def run_monitor(monkeypatch):
    monkeypatch.setenv("RUNS_MONITOR", "1")


def test_object_that_a_thread_updates_is_accepted(tmp_path):
    expected = compute_update(build_model_learner(tmp_path / "plain", "", "int(bool(inputs.ndim))"))
    learner = build_model_learner(tmp_path / "monitored", HEADER, "int(bool(monitor))")
    assert compute_update(learner).payload == expected.payload


@pytest.mark.parametrize("factor", ["monitor.count_call()", "monitor.tick_count"])
def test_state_beside_a_thread_is_refused(tmp_path, factor):
    with pytest.raises(InputError, match=r"depends on earlier steps|does not train as"):
        build_model_learner(tmp_path, HEADER, factor)


def test_growing_list_beside_a_thread_is_refused(tmp_path):
    with pytest.raises(InputError, match="depends on earlier steps"):
        build_model_learner(tmp_path, f"{HEADER}calls = []\n", "(calls.append(1) or 1)")


def test_queue_that_no_thread_uses_is_state(tmp_path):
    header = f"{HEADER}import queue\ncalls, worker = queue.Queue(), threading.Thread()\n"
    with pytest.raises(InputError, match="depends on earlier steps"):
        build_model_learner(tmp_path, header, "(calls.put(1) or int(bool(worker)))")
