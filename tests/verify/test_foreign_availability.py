"""The availability log of another job excuses no wait, in either checker."""

import shutil
from unittest import mock

import pytest
from tests.seeded.agreement import check_promises, export_in_process, inclusion
from tests.verify.test_usable_sensors import run_trial, set_relay_0_selection

from orbitsplit.records.layout import AVAILABILITY_LOG
from orbitsplit.verify import verify_run


@pytest.fixture
def starved_directory(tmp_path, monkeypatch):
    """Relay 0 invites no sensor. In the job `other`, its sensors are paused instead."""
    pause = {"kind": "pause", "targets": ["sensor-0", "sensor-1", "sensor-2"]}
    run_trial(tmp_path / "other", {"faults": [pause]})
    set_relay_0_selection(monkeypatch, [])
    return run_trial(tmp_path, {})


def replace_log(directory):
    shutil.copy(directory.parent / "other/run" / AVAILABILITY_LOG, directory / AVAILABILITY_LOG)


def test_verify_ignores_the_log_of_another_job(starved_directory):
    assert verify_run(starved_directory).get_check("F2").result == "violated"
    replace_log(starved_directory)
    check = verify_run(starved_directory).get_check("F2")
    assert check.result == "partial"
    assert "relay-0 had contact, but was in no version" in check.detail
    assert f"{AVAILABILITY_LOG} is not the one that the job wrote" in check.detail


def test_independent_checker_ignores_the_log_of_another_job(starved_directory):
    def judge_waits():
        with mock.patch.object(check_promises, "export_history", export_in_process):
            run = check_promises.RunRecords(starved_directory)
        return check_promises.run_check(inclusion.check_inclusion_waits, run)[0]

    assert judge_waits() == "FAIL"
    replace_log(starved_directory)
    assert judge_waits() == "partial"
