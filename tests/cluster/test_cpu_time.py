"""A job's `cpu_time_s` includes the rounds that other machines compute."""

import pytest

pytest.importorskip("distributed")

from tests.cluster.loopback import WAIT_TIMEOUT_S, patch_environment, read_json
from tests.cluster.test_pools import LONG_JOB, count_remote_rounds, start_job

ROUND_CPU_TIME_S = 10_000
SLOW_CLOCK = f"""
import itertools
from orbitsplit.backends.workers import halves
times_s = itertools.count(step={ROUND_CPU_TIME_S})
halves.JoinedHalves._read_cpu_time = halves.SplitHalves._read_cpu_time = lambda _: next(times_s)
"""


def test_rounds_of_a_spread_job_count(start_cluster, scenario_path, tmp_path):
    cluster = start_cluster(environment=patch_environment(tmp_path / "patch", SLOW_CLOCK))
    launcher = start_job(cluster, scenario_path, tmp_path / "run", [], placement="spread")
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "run/summary.json")
    assert summary["cpu_time_s"] >= summary["version_count"] * ROUND_CPU_TIME_S > 0


def test_rounds_of_other_pools_count(start_cluster, scenario_path, tmp_path):
    cluster = start_cluster(environment=patch_environment(tmp_path / "patch", SLOW_CLOCK))
    assert start_job(cluster, scenario_path, tmp_path / "run", LONG_JOB).wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "run/summary.json")
    assert summary["cpu_time_s"] >= sum(count_remote_rounds(summary)) * ROUND_CPU_TIME_S > 0
