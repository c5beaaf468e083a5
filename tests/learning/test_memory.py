"""The release of a relay's heap between rounds."""

import os
import platform
import subprocess
import sys

import pytest

PROGRAM = """
from orbitsplit.learning.memory import limit_memory_growth, read_anonymous_memory

initial_byte_count = read_anonymous_memory()
blocks = [b"x" * 2**20 for _ in range({mebibyte_count})]
del blocks
limit_memory_growth(initial_byte_count)
print((read_anonymous_memory() - initial_byte_count) / 2**20)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="requires malloc_trim")
@pytest.mark.parametrize(("mebibyte_count", "expected_retained_count"), [(8, 8), (64, 0)])
def test_only_a_large_heap_is_released(mebibyte_count, expected_retained_count):
    thresholds = {"MALLOC_TRIM_THRESHOLD_": str(2**30), "MALLOC_MMAP_THRESHOLD_": str(2**25)}
    output = subprocess.check_output(
        [sys.executable, "-c", PROGRAM.format(mebibyte_count=mebibyte_count)],
        env=os.environ | thresholds,
    )
    assert float(output) == pytest.approx(expected_retained_count, abs=3)
