"""A host's memory after a busy role, which every satellite of a long job takes in turn."""

import os
import subprocess
import sys

import pytest

from orbitsplit.experiment.local_executor import SERVER_ENVIRONMENT

PROGRAM = """
from orbitsplit.learning.memory import read_anonymous_memory, release_free_memory

initial_byte_count = read_anonymous_memory()
payloads = [b"x" * 200_000 for _ in range(40)]
del payloads
release_free_memory()
print(read_anonymous_memory() - initial_byte_count)
"""


def test_host_returns_the_memory_of_a_busy_role():
    environment = os.environ | SERVER_ENVIRONMENT
    output = subprocess.check_output([sys.executable, "-c", PROGRAM], env=environment)
    assert int(output) < 2 << 20


STANDING_PROGRAM = """
from orbitsplit.learning import memory

memory.release_free_memory()
initial_byte_count = memory.read_anonymous_memory()
payloads = [b"x" * 2**17 for _ in range({payload_count})]
del payloads
memory.release_free_memory(memory.STANDING_RETAINED_BYTE_COUNT)
print((memory.read_anonymous_memory() - initial_byte_count) / 2**20)
"""


@pytest.mark.parametrize(("payload_count", "expected_mebibyte_count"), [(32, 4), (64, 0)])
def test_standing_host_retains_only_a_bounded_heap(payload_count, expected_mebibyte_count):
    program = STANDING_PROGRAM.format(payload_count=payload_count)
    environment = os.environ | SERVER_ENVIRONMENT
    output = subprocess.check_output([sys.executable, "-c", program], env=environment)
    assert float(output) == pytest.approx(expected_mebibyte_count, abs=1)
