import mmap

from orbitsplit.backends.shared_buffers import Arena, Region


def test_allocations_do_not_overlap_and_reuse_the_lowest_offset():
    region = Region(Arena(2, mmap.PAGESIZE), 1)
    quarter = mmap.PAGESIZE // 4
    offsets = [region.allocate_bytes(quarter) for _ in range(5)]
    assert offsets == [*range(mmap.PAGESIZE, 2 * mmap.PAGESIZE, quarter), None]
    region.release_bytes(offsets[1])
    assert region.allocate_bytes(quarter + 1) is None
    assert region.allocate_bytes(quarter) == offsets[1]
