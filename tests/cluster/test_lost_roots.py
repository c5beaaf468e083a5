"""`lost_machine_count` of a single job whose root is lost."""

from tests.cluster.loopback import WAIT_TIMEOUT_S, patch_environment, read_json


def test_root_whose_call_fails_counts_as_lost(cluster, scenario_path, tmp_path):
    source = """
from orbitsplit.experiment.sweep.cluster.remote_job import RemoteJob

call_worker, errors = RemoteJob._call_worker, [ConnectionResetError()]

def fail_once(*arguments):
    if errors:
        raise errors.pop()
    return call_worker(*arguments)

RemoteJob._call_worker = fail_once
"""
    environment = cluster.environment | patch_environment(tmp_path / "patch", source)
    arguments = ["run", scenario_path, "--output", tmp_path / "run", "--processes=1"]
    launcher = cluster.start_command(*arguments, span_machines="auto", env=environment)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    assert read_json(tmp_path / "run/summary.json")["lost_machine_count"] == 1
