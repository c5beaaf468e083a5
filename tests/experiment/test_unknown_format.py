"""Every reader refuses a run or a sweep that a later release wrote."""

import json

import pytest
from tests.experiment.releases import unpack_directory

from orbitsplit import InputError, read_status, write_report
from orbitsplit.backends.recovery import recover_versions
from orbitsplit.verify import verify_path


def recover_run(directory):
    recover_versions(directory, directory.with_name("recovered"))


@pytest.mark.parametrize(
    ("name", "file_name", "read_directory"),
    [
        ("finished", "run.json", read_status),
        ("finished", "run.json", recover_run),
        ("sweep", "sweep.json", read_status),
        ("sweep", "sweep.json", verify_path),
        ("sweep", "sweep.json", write_report),
        ("sweep", "jobs/seed-1/run.json", read_status),
        ("sweep", "jobs/seed-1/run.json", verify_path),
        ("sweep", "jobs/seed-1/run.json", write_report),
    ],
)
def test_later_format_version_is_refused(name, file_name, read_directory, tmp_path):
    directory = unpack_directory(3, name, tmp_path / name)
    path = directory / file_name
    path.write_text(json.dumps(json.loads(path.read_text()) | {"format_version": 99}))
    with pytest.raises(InputError, match="format_version is 99"):
        read_directory(directory)
