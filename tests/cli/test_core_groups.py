"""Which of a single job's hosts stay on a few cores."""

import os

import pytest

from orbitsplit import load_scenario
from orbitsplit.backends import core_groups
from orbitsplit.simulation.placement import place_nodes
from orbitsplit.simulation.world import build_world


def list_groups(monkeypatch, path, core_count, quota=None, process_limit=1000, overrides=()):
    world = build_world(load_scenario(path, overrides))
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(100, 100 + core_count)))
    monkeypatch.setattr(core_groups, "count_cores", lambda: quota or core_count)
    return core_groups.list_core_groups(world, place_nodes(world, process_limit))


@pytest.mark.parametrize("core_count", [16, 18, 32])
def test_groups_divide_all_cores(monkeypatch, tiny_scenario_path, core_count):
    groups = list_groups(monkeypatch, tiny_scenario_path, core_count)
    assert [core for group in groups for core in group] == list(range(100, 100 + core_count))
    assert set(map(len, groups)) <= {4, 5}
    monkeypatch.setattr(os, "sched_setaffinity", lambda _, cores: chosen.append(cores))
    chosen = []
    for index in range(2 * len(groups)):
        core_groups.confine_host(groups, index)
    assert chosen == 2 * groups


@pytest.mark.parametrize(
    "changes",
    [
        {"core_count": 15},
        {"quota": 16},
        {"process_limit": 4},
        {"overrides": ["model.conv_channels=[128, 256]", "links.allow_insufficient_rate=true"]},
    ],
)
def test_host_that_may_need_any_core_has_no_group(monkeypatch, tiny_scenario_path, changes):
    assert list_groups(monkeypatch, tiny_scenario_path, **{"core_count": 32} | changes) == []
