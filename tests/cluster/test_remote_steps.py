"""The root's watchdog sees the training steps of its job's other machines."""

import pytest

pytest.importorskip("distributed")

from tests.cluster.loopback import patch_environment, wait_until

# On the root's machine no step counts, and each progress that its watchdog sees is logged.
ROOT = """
from orbitsplit.backends import watchdog
from orbitsplit.backends.workers import halves

halves.record_step = lambda: None
kill_hung_processes = watchdog.Watchdog.kill_hung_processes

def log_progress(self, timeout_s, progress=None, *arguments):
    with open({log_path!r}, "a") as log:
        log.writelines(f"{{value[-1]}}\\n" for value in (progress or {{}}).values())
    return kill_hung_processes(self, timeout_s, progress, *arguments)

watchdog.Watchdog.kill_hung_processes = log_progress
"""


@pytest.mark.parametrize("placement", ["spread", "compact"])
def test_steps_on_other_machines_are_progress(cluster, scenario_path, tmp_path, placement):
    (log_path := tmp_path / "steps.log").touch()
    source = ROOT.format(log_path=str(log_path))
    environment = cluster.environment | patch_environment(tmp_path / "patch", source)
    arguments = ["run", scenario_path, "--output", tmp_path / "run", "--processes=6"]
    arguments += ["--set=stop.max_versions=150", "--no-verify"]
    launcher = cluster.start_command(*arguments, placement=placement, env=environment)

    def has_seen_step():
        return set(log_path.read_text().split()) - {"0"}

    wait_until(lambda: has_seen_step() or launcher.poll() is not None)
    assert has_seen_step()
