"""A host's memory after a busy role, which every satellite of a long job takes in turn."""

import os
import subprocess
import sys

from orbitsplit.experiment.execution.local_executor import SERVER_ENVIRONMENT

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
