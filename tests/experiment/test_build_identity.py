"""What the digest of a build depends on."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import orbitsplit
from orbitsplit.learning import kernels

pytestmark = pytest.mark.skipif(not kernels.is_available(), reason="needs the native module")


@pytest.fixture
def package_directory(tmp_path):
    return shutil.copytree(Path(orbitsplit.__file__).parent, tmp_path / "orbitsplit")


def read_build_digest(package_directory, before_import="", after_import=""):
    lines = [
        before_import,
        "from orbitsplit.backends import build_identity",
        after_import,
        "print(build_identity.BUILD_DIGEST)",
    ]
    command = [sys.executable, "-c", "\n".join(lines)]
    return subprocess.check_output(command, cwd=package_directory.parent)


def test_digest_covers_the_native_module_and_the_instruction_set(package_directory):
    select = "from orbitsplit.learning import kernels; kernels.set_instruction_set({!r})"
    digests = [
        read_build_digest(package_directory, select.format(name))
        for name in kernels.list_instruction_sets()
    ]
    (native_path,) = package_directory.glob("learning/kernels/_native*.so")
    native_path.write_bytes(native_path.read_bytes() + b"\0")
    digests.append(read_build_digest(package_directory))
    native_path.unlink()
    digests.append(read_build_digest(package_directory))
    assert len(set(digests)) == len(digests)


def test_digest_is_that_of_the_source_at_import(package_directory):
    expected_digest = read_build_digest(package_directory)
    edit = "with open('orbitsplit/units.py', 'a') as stream: stream.write('# edited')"
    assert read_build_digest(package_directory, after_import=edit) == expected_digest
    assert read_build_digest(package_directory) != expected_digest
