"""A version with frozen parameters can be rebuilt only with a copy of `frozen.bin`."""

import shutil

import pytest
from tests.experiment.test_frozen_backbone import model_path, run  # noqa: F401

from orbitsplit.backends.recovery import install_frozen_part
from orbitsplit.verify import verify_run


@pytest.fixture
def damaged_run(run, tmp_path):  # noqa: F811
    """Return a copy of the run in which three of five files are corrupt, and their content."""
    directory = shutil.copytree(run.path, tmp_path / "run")
    paths = sorted(directory.glob("nodes/*/frozen.bin"))
    content = paths[0].read_bytes()
    for path in paths[:3]:
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    return directory, content


def test_two_copies_of_the_frozen_part_violate_p3(damaged_run):
    [violation] = verify_run(damaged_run[0]).get_check("P3").violations
    assert "frozen.bin is intact on 2 live satellites' disks" in violation


def test_corrupt_copies_of_the_frozen_part_are_replaced(damaged_run):
    directory, content = damaged_run
    install_frozen_part(directory, content)
    assert [path.read_bytes() for path in directory.glob("nodes/*/frozen.bin")] == [content] * 5
