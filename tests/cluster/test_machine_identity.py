"""A worker is checked in the process that will compute."""

import shutil
import subprocess
from pathlib import Path

import pytest

pytest.importorskip("distributed")

from tests.cluster.loopback import WAIT_TIMEOUT_S, patch_environment, read_json

import orbitsplit

# It stands for another PyTorch build. It also looks the largest, so it is the first choice.
OTHER_ROUNDING = """
import orbitsplit.data.clip_array as clip_array
import orbitsplit.experiment.execution.capacity as capacity

standardize_images, measure_machine = clip_array.standardize_images, capacity.measure_machine
clip_array.standardize_images = lambda images, mean, scale: standardize_images(images, mean, scale * 1.01)
capacity.measure_machine = lambda: measure_machine()._replace(core_count=measure_machine().core_count + 1)
"""


@pytest.mark.parametrize("has_equal_worker", [True, False])
def test_job_continues_on_a_worker_that_computes_equally(
    start_cluster, scenario_path, tmp_path, has_equal_worker
):
    options = {"process_limit": 1, "report": False}
    orbitsplit.run_job(scenario_path, tmp_path / "run", **options)
    cluster = start_cluster(first_environment=patch_environment(tmp_path / "patch", OTHER_ROUNDING))
    for worker in () if has_equal_worker else cluster.workers[1:]:
        worker.terminate()
        worker.wait()
    arguments = ["run", scenario_path, "--output", tmp_path / "run", "--resume", "--processes=1"]
    launcher = cluster.start_command(*arguments, "--set=stop.max_versions=7", span_machines="auto")
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    expected = orbitsplit.run_job(
        scenario_path, tmp_path / "local", overrides=["stop.max_versions=7"], **options
    )
    summary = read_json(tmp_path / "run/summary.json")
    assert (summary["final_digest"] == expected.summary["final_digest"]) == has_equal_worker
    assert summary["digests_may_differ"] != has_equal_worker
    assert (summary["machine_count"], summary["lost_machine_count"]) == (1, 0)


def test_worker_that_is_upgraded_while_it_runs_is_refused(start_cluster, scenario_path, tmp_path):
    package_directory = tmp_path / "site-packages/orbitsplit"
    shutil.copytree(Path(orbitsplit.__file__).parent, package_directory)
    cluster = start_cluster(first_environment={"PYTHONPATH": str(package_directory.parent)})
    for worker in cluster.workers[1:]:
        worker.terminate()
        worker.wait()

    def run_job(name):
        arguments = ["run", scenario_path, "--output", tmp_path / name, "--processes=1"]
        launcher = cluster.start_command(*arguments, span_machines="auto", stderr=subprocess.PIPE)
        return launcher.communicate(timeout=WAIT_TIMEOUT_S)[1], launcher.returncode

    assert run_job("first")[1] == 0
    with (package_directory / "data/datasets.py").open("a") as stream:
        stream.write("MAX_MEAN_SHIFT = 2\n")
    output, status = run_job("second")
    assert status == 1 and b"another version" in output
