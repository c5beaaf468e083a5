import os
import subprocess
import sys

import pytest
from benchmarks.campaigns.s3_server import has_only_loopback
from tests.store.servers import skip_without_bucket_tools

ISOLATION = [
    "unshare",
    "--map-root-user",
    "--net",
    "sh",
    "-c",
    'ip link set lo up && exec "$@"',
    "sh",
]


def test_s3_tests_pass_in_their_own_network_namespace(repository_directory, tmp_path):
    skip_without_bucket_tools()
    if has_only_loopback():
        pytest.skip("this process has such a namespace, and runs them itself")
    if subprocess.run([*ISOLATION, "true"], capture_output=True).returncode:
        pytest.skip("unshare cannot create a network namespace here")
    command = [
        sys.executable,
        "-m",
        "pytest",
        "-q",
        f"--basetemp={tmp_path}",
        "-k",
        "bucket and not campaign",
    ]
    environment = {name: value for name, value in os.environ.items() if "XDIST" not in name}
    subprocess.run(
        [*ISOLATION, *command, "tests/store"], cwd=repository_directory, env=environment, check=True
    )
