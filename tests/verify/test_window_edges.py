"""Violations whose rows lie in different windows. `verify_files` judges each in small windows too."""

from msgspec.structs import replace

from orbitsplit.records import events
from orbitsplit.units import to_microseconds


def select_rows(builder, row_type, **fields):
    return [
        row
        for row in builder.history
        if type(row) is row_type and all(getattr(row, key) == fields[key] for key in fields)
    ]


def test_gradient_after_the_next_versions_adoption(builder):
    (row,) = select_rows(builder, events.StepApplied, sensor=0, base_version=0)
    row.time_us = to_microseconds(216)
    builder.assert_violation("F3", "its base_version was not the version that the sensor had")


def test_new_attachment_after_an_idle_version(builder):
    for row_type in (events.StepSent, events.StepApplied):
        builder.history.remove(*select_rows(builder, row_type, sensor=0, base_version=1))
        select_rows(builder, row_type, sensor=0, base_version=2)[0].attachment = 1
    second, third = select_rows(builder, events.GradientsSent, relay=0)[1:]
    second.sensors, second.attachments, third.attachments = [1], [0], [1, 0]
    builder.assert_violation("F3", "no move, restart or repeated round")
    builder.history.append(events.SensorMoved(to_microseconds(300), 0, 0, 1))
    builder.assert_clean()


def test_adoption_that_falls_only_in_the_order_written(builder):
    (row,) = select_rows(builder, events.SensorAdopted, sensor=0, version=0)
    builder.history.remove(row)
    builder.history.append(row)
    builder.assert_violation("P1", "sensor-0 adopted version 0 at 15 s, after version 2")


def test_superseded_work_needs_a_later_base_by_then(builder):
    (sent,) = select_rows(builder, events.ContributionSent, relay=0, base_version=0)
    other = replace(sent, payload_digest=b"x" * 32)
    outcome = events.ContributionSuperseded(to_microseconds(244), 0, 0, other.payload_digest, "")
    builder.history += [other, outcome]
    builder.assert_violation("P5", "had sent no contribution with a later base")
    outcome.time_us = to_microseconds(245)
    builder.assert_clean()


def test_overload_by_transmissions_of_two_windows(builder):
    builder.add_transmission(0, 1, 100, 420, 320 * 700_000)
    builder.assert_clean()
    builder.add_transmission(0, 1, 410, 411, 700_000)
    builder.assert_violation("F2", "the link from satellite-0 to satellite-1 exceeded")
