"""A write that fails under TMPDIR names that directory."""

import re
import tempfile

import pytest
from tests.experiment.studies import TINY_SCENARIO
from tests.simulation.test_detached_bodies import Hosts

from orbitsplit import plan_job
from orbitsplit.records import files
from orbitsplit.units import NEVER_US

EXPECTED_MESSAGE = re.escape(f"No space left on device: '{tempfile.gettempdir()}")


def test_failed_write_of_a_packet_body_names_the_directory(monkeypatch):
    hosts = Hosts(TINY_SCENARIO)
    frames = [hosts.send_packet(created_us)[-1][1] for created_us in (0, NEVER_US)]
    hosts.bodies[2].receive_body(frames[0])
    with open("/dev/full", "wb", buffering=0) as full_device:
        monkeypatch.setattr(tempfile, "TemporaryFile", lambda: full_device)
        with pytest.raises(OSError, match=EXPECTED_MESSAGE):
            hosts.bodies[2].receive_body(frames[1])


def test_failed_write_of_a_plan_names_the_directory(monkeypatch, tmp_path):
    (tmp_path / "full").symlink_to("/dev/full")
    monkeypatch.setattr(files, "_get_temporary_path", lambda path: tmp_path / "full")
    with pytest.raises(OSError, match=EXPECTED_MESSAGE):
        plan_job(TINY_SCENARIO)
