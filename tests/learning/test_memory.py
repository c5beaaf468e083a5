"""The limits on a process's heap."""

import os
import platform
import subprocess
import sys

import pytest

pytestmark = pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="requires glibc")

PROGRAM = """
from orbitsplit.learning.memory import HeapLimit, read_anonymous_memory

limit, initial_byte_count = HeapLimit(), read_anonymous_memory()
blocks = [b"x" * 2**20 for _ in range({mebibyte_count})]
del blocks
limit.release_growth()
print((read_anonymous_memory() - initial_byte_count) / 2**20)
"""


@pytest.mark.parametrize(("mebibyte_count", "expected_retained_count"), [(8, 8), (64, 0)])
def test_only_a_large_heap_is_released(mebibyte_count, expected_retained_count):
    thresholds = {"MALLOC_TRIM_THRESHOLD_": str(2**30), "MALLOC_MMAP_THRESHOLD_": str(2**25)}
    output = subprocess.check_output(
        [sys.executable, "-c", PROGRAM.format(mebibyte_count=mebibyte_count)],
        env=os.environ | thresholds,
    )
    assert float(output) == pytest.approx(expected_retained_count, abs=3)


def test_free_blocks_are_unavailable_only_while_occupied():
    program = """
import numpy as np
from orbitsplit.learning.memory import occupy_free_heap

def list_addresses(arrays):
    return {array.ctypes.data for array in arrays}

def count_reused_blocks():
    return len(free_addresses & list_addresses([np.empty(2000, np.uint8) for _ in range(2000)]))

arrays = [np.empty(2000, np.uint8) for _ in range(1000)]
free_addresses = list_addresses(arrays[::2])
del arrays[::2]
with occupy_free_heap():
    print(count_reused_blocks())
print(count_reused_blocks())
"""
    occupied_count, released_count = map(
        int, subprocess.check_output([sys.executable, "-c", program]).split()
    )
    assert occupied_count == 0
    assert released_count > 100


def test_occupying_freed_arrays_makes_no_memory_resident():
    program = """
import numpy as np
from orbitsplit.learning.memory import occupy_free_heap, read_anonymous_memory

initial_byte_count = read_anonymous_memory()
arrays = [np.ones(byte_count, np.uint8) for byte_count in (30 << 20, 200_000) * 8]
del arrays[::2]
with occupy_free_heap():
    print((read_anonymous_memory() - initial_byte_count) >> 20)
"""
    environment = os.environ | {"MALLOC_MMAP_THRESHOLD_": str(32 << 20)}
    assert int(subprocess.check_output([sys.executable, "-c", program], env=environment)) < 10


@pytest.mark.skipif(
    not os.path.exists("/sys/kernel/mm/transparent_hugepage"), reason="requires huge pages"
)
def test_children_inherit_no_advice_for_huge_pages_in_the_heap():
    program = r"""
import re
import numpy as np
from orbitsplit.learning.memory import occupy_free_heap

def count_advised_ranges():
    flags = re.findall(r"\[heap\].*?VmFlags:([^\n]*)", open("/proc/self/smaps").read(), re.DOTALL)
    return sum("hg" in text.split() for text in flags)

arrays = [np.ones(byte_count, np.uint8) for byte_count in (8 << 20, 200_000)]
del arrays[0]
print(count_advised_ranges())
with occupy_free_heap():
    print(count_advised_ranges())
"""
    environment = os.environ | {
        "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
        "NUMPY_MADVISE_HUGEPAGE": "1",
    }
    output = subprocess.check_output([sys.executable, "-c", program], env=environment)
    assert output.split() == [b"1", b"0"]
