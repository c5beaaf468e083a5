"""The verdict names each excused commit gap, and a separate check measures its coverage. W = 100 s."""

import ast
from pathlib import Path
from unittest.mock import Mock

import pytest
from tests.protocol.harness import WINDOW_S, create_ground_scenario, create_trial
from tests.verify.test_progress import remove_late_contacts

from orbitsplit.records import events
from orbitsplit.verify import covered_gaps, excused_gaps, verify_run
from orbitsplit.verify.ground_links import GroundLinks


@pytest.fixture
def late(create_builder):
    """Nothing commits between 400 s and 1,200 s, and nothing is acknowledged until 1,195 s."""
    return create_builder(round_starts_s=(0, 200, 400, 1200, 1400), upload_times_s={2: 1185})


def remove_sensors(builder):
    builder.usable_periods_s = {relay: [(0, 300), (1170, 3000)] for relay in (0, 1)}
    trainings = (events.TrainingStarted, events.TrainingFinished)
    builder.history = [
        row for row in builder.history if not (isinstance(row, trainings) and row.base_version == 2)
    ]


def remove_contacts(builder):
    remove_late_contacts(builder, [0, 1])
    builder.contacts = [
        (*row[:3], 399, row[4]) if row[3] == 460 else row for row in builder.contacts
    ]


# By cause: its fault, the longest covered period in seconds, and a part of the reason.
EXCUSES = {
    "coverage": (remove_contacts, 20, "fewer than half"),
    "short_pass": (lambda builder: remove_late_contacts(builder, [0, 1]), 60, "no relay's cycle"),
    "sensors": (remove_sensors, 800, "first result after 800 s"),
    "relays": (lambda builder: builder.add_fault("pause", [6, 7], 410, 1100), 100, "for 690 s"),
    "quorum": (lambda builder: builder.add_fault("pause", [2, 3, 4], 410, 1100), 800, "partition"),
}


@pytest.mark.parametrize("cause", EXCUSES)
def test_excused_gap_is_printed_with_its_length_and_reason(late, cause):
    add_cause, covered_s, reason = EXCUSES[cause]
    add_cause(late)
    verdict = late.verify_files()
    assert verdict.get_check("P4").passed
    (gap,) = verdict.get_check("P4").measures["excused_gaps"]
    assert (gap["start_s"], gap["duration_s"], gap["covered_s"]) == (400, 800, covered_s)
    (line,) = (line for line in verdict.format_text().splitlines() if "excused:" in line)
    assert "no commit for 800 s from 400 s" in line and reason in line
    assert ("P4 excuses 800 s of coverage" in verdict.format_result()) == (covered_s > 300)


def test_missed_deadline_is_measured_but_not_excused(late):
    check = late.verify_files().get_check("P4")
    assert not check.passed and not check.excuses
    assert check.measures["max_covered_gap_s"] == 800


def test_wrong_coverage_in_the_main_check_hides_no_stall(late, monkeypatch):
    monkeypatch.setattr(GroundLinks, "covered_starts", [])
    late.assert_violation("P4", "healthy and in contact for up to 800 s at a time, although")


def test_gaps_between_carriers_are_listed(tmp_path):
    """Only satellite 0 has a station, so that a cycle takes six windows."""
    scenario, path = create_ground_scenario(tmp_path), tmp_path / "plan.csv"
    lines = path.read_text().splitlines()
    path.write_text("\n".join(x for x in lines if "station" not in x or "satellite-0" in x))
    create_trial(scenario, 30 * WINDOW_S).run(tmp_path / "run")
    gaps = verify_run(tmp_path / "run").get_check("P4").measures["excused_gaps"]
    assert len(gaps) >= 2
    assert all(gap["reason"] == excused_gaps.NO_CYCLE for gap in gaps)
    assert all(gap["covered_s"] == pytest.approx(gap["duration_s"]) for gap in gaps)


def test_separate_check_imports_nothing_from_the_package():
    nodes = ast.walk(ast.parse(Path(covered_gaps.__file__).read_text()))
    imports = [ast.unparse(node) for node in nodes if isinstance(node, ast.Import | ast.ImportFrom)]
    assert imports and not any("orbitsplit" in text or "from ." in text for text in imports)


def test_sensors_faults_are_left_out_of_the_measure_of_coverage(late, monkeypatch):
    """Each victim costs that measure a pass over all relays."""
    measure = Mock(wraps=covered_gaps.measure_covered_times_s)
    monkeypatch.setattr(excused_gaps, "measure_covered_times_s", measure)
    late.add_fault("pause", [7, 8, 9], 410, 420)
    late.verify_files()
    assert measure.call_args.args[2] == [("relay-1", 410, 420)]
