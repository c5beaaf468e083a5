"""A child computes the next block of a large plan before the job needs it."""

import os

import pytest

from orbitsplit import process_pool
from orbitsplit.contacts import blocks
from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.experiment.job import prefetcher


@pytest.mark.parametrize(
    ("min_contact_count", "prepared_us", "is_prefetched"),
    [
        (1, 5 * BLOCK_US // 2, True),
        (1, 5 * BLOCK_US // 2 - 1, False),
        (10**9, 3 * BLOCK_US - 1, False),
    ],
)
def test_next_block_is_cached_from_the_middle_of_a_large_one(
    build_world, tmp_path, monkeypatch, min_contact_count, prepared_us, is_prefetched
):
    monkeypatch.setattr(prefetcher, "MIN_CONTACT_COUNT", min_contact_count)
    plan = build_world({}, tmp_path)[2]
    start_us = 40 * BLOCK_US  # beyond the blocks that building a plan reads
    instance = prefetcher.PlanPrefetcher(plan)
    instance.prefetch_block(start_us + prepared_us)
    if instance._child:
        os.waitid(os.P_PID, instance._child[0], os.WEXITED | os.WNOWAIT)
    instance.close()
    assert any(tmp_path.glob("contacts-*/43.bin")) == is_prefetched
    expected = build_world()[2].blocks.get_block(43).contacts
    assert plan.blocks.get_block(43).contacts.tobytes() == expected.tobytes()


def test_first_blocks_of_a_large_plan_are_equal_in_parallel(build_world, tmp_path, monkeypatch):
    expected_plan, worker_counts = build_world()[2], []

    def map_in_pool(function, items, worker_count):
        worker_counts.append(worker_count)
        return process_pool.map_in_pool(function, items, worker_count)

    monkeypatch.setattr(blocks, "PARALLEL_PAIR_COUNTS", range(10**9))
    monkeypatch.setattr(blocks, "count_workers", lambda: 2)
    monkeypatch.setattr(blocks, "map_in_pool", map_in_pool)
    monkeypatch.setattr(process_pool, "can_fork", lambda: True)
    plan = build_world({}, tmp_path)[2]
    assert (worker_counts, plan.pass_window_us) == ([2], expected_plan.pass_window_us)
    for index in range(4):
        contacts, expected = (
            item.blocks.get_block(index).contacts for item in (plan, expected_plan)
        )
        assert contacts.tobytes() == expected.tobytes()
