"""The holders read a fixed amount of the archive in each pass window, however large it is."""

import itertools
from collections import Counter
from functools import partial

import pytest
from tests.protocol.harness import (
    WINDOW_S,
    RecordingNetwork,
    advance_time,
    create_context,
    create_ring_scenario,
)
from tests.protocol.test_archive import create_version
from tests.seeded.fakes import MemoryFiles

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.archive.holder import ArchiveHolder
from orbitsplit.protocol.archive.inventory import Inventory
from orbitsplit.protocol.archive.layout import MAX_SCRUB_VERSION_COUNT, iterate_shard_versions
from orbitsplit.protocol.consensus.record import Archive, Holder, Shard
from orbitsplit.protocol.stored import format_blob_key
from orbitsplit.simulation.world import build_world


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    return build_world(create_ring_scenario(tmp_path_factory.mktemp("ring"), satellite_count=8))


class PolledHolder:
    """Satellite 0, with `version_count` versions of the only shard."""

    def __init__(self, world, version_count):
        self.files, self.network = MemoryFiles(None), RecordingNetwork()
        self.context, self.read_counts = create_context(world, 0), Counter()
        self.context.device.read = partial(self.files.read, 0)
        self.context.device.has_value = self.count_read
        self.holder = ArchiveHolder(self.context, self.network, lambda number: None)
        for number in range(version_count):
            self.holder.handle_message(1, m.ArchiveCopy(create_version(number)))
        self.files.commit(0, 0, self.context.take_effects().stores, True)
        shard = Shard(tuple(Holder(node, 0, version_count) for node in range(3)), ())
        self.poll = m.ArchivePoll(Archive(32, 1, (shard,)), version_count, version_count, None)

    def count_read(self, key):
        self.read_counts[key] += 1
        return self.files.has_value(0, key)

    def poll_for(self, window_count):
        """Return the first version that the holder then lacks."""
        for _ in range(2 * window_count):
            advance_time(self.context, WINDOW_S // 2)
            self.holder.handle_message(1, self.poll)
        return self.network.take_sent(m.ArchiveStatus)[-1][1].version_counts[0][1]


def format_file_key(number):
    return format_blob_key(create_version(number).info.digest)


@pytest.mark.parametrize("budget_count", [1, 4, 12])
def test_each_window_reads_the_budget_and_every_version_in_turn(world, budget_count):
    version_count = budget_count * MAX_SCRUB_VERSION_COUNT
    polled = PolledHolder(world, version_count)
    assert polled.poll_for(12) == version_count
    read_counts = {polled.read_counts[format_file_key(number)] for number in range(version_count)}
    assert read_counts == {12 // budget_count}


@pytest.mark.parametrize("is_final_check", [False, True])
def test_corrupt_copy_of_a_large_archive_is_found(world, is_final_check):
    polled = PolledHolder(world, 5 * MAX_SCRUB_VERSION_COUNT)
    polled.poll_for(1)
    polled.files.corrupt_value(0, format_file_key(77))
    if is_final_check:
        assert not polled.holder.confirm_copies()
    assert polled.poll_for(1 if is_final_check else 5) == 77


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the scrub has a budget for each W")
def test_corrupt_copy_of_a_large_archive_is_found_within_the_repair_period(world):
    polled = PolledHolder(world, 5 * MAX_SCRUB_VERSION_COUNT)
    polled.poll_for(5)
    polled.files.corrupt_value(0, format_file_key(77))
    assert polled.poll_for(3) == 77


def test_inventory_equals_a_set():
    archive, inventory, numbers = Archive(7, 3, ()), Inventory(), set()
    for step in range(600):
        number = step * 37 % 101
        if number in numbers and step % 5 == 0:
            inventory.remove_version(number)
            numbers.remove(number)
        else:
            inventory.add_version(number, step)
            numbers.add(number)
        expected = (
            item for item in iterate_shard_versions(archive, step % 3) if item not in numbers
        )
        actual = inventory.iterate_absent(archive, step % 3)
        assert list(itertools.islice(actual, 9)) == list(itertools.islice(expected, 9))
        assert inventory.list_versions(50) == sorted(item for item in numbers if item >= 50)
