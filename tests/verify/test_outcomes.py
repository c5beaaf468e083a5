"""P5 and F3 on a constructed run."""

import numpy as np
import pytest
from msgspec.structs import astuple, replace

from orbitsplit.records import events
from orbitsplit.units import SECOND_US
from orbitsplit.verify.step_tables import number_tuples

OTHER_DIGEST = bytes(32)


def add_refusal(builder, base_version, reason, checksums=(1, 2), clip_count=16):
    key = (0, base_version, OTHER_DIGEST)
    builder.history += [
        events.ContributionSent(610 * SECOND_US, *key, clip_count, 1, checksums),
        events.ContributionRefused(620 * SECOND_US, *key, reason),
    ]


def replace_acknowledgement(builder, row_type, reason):
    row = builder.pop_row(events.ContributionAcknowledged)
    builder.history.append(row_type(*astuple(row)[:-1], reason))
    return row


def replace_applied_step(builder, row_type, reason):
    builder.history.append(row_type(*astuple(builder.pop_row(events.StepApplied)), reason))


def test_silent_refusal(builder):
    add_refusal(builder, 3, "stale")
    builder.pop_row(events.ContributionRefused)
    builder.assert_violation("P5", "relay-0.v3 was sent at 610 s and has no outcome")


@pytest.mark.parametrize("status", [None, "failed"])
def test_open_work_of_unfinished_job_is_reported(builder, status):
    builder.status = status
    builder.pop_row(events.ContributionAcknowledged)
    builder.pop_row(events.StepApplied)
    measures = builder.assert_clean().get_check("P5").measures
    assert measures["contribution_counts"]["open"] == measures["step_counts"]["open"] == 1


@pytest.mark.parametrize(
    ("arguments", "objection"),
    [
        ((0, "stale"), None),
        ((1, "stale"), "the latest version was 3"),
        ((2, "duplicate"), None),
        ((3, "duplicate"), "no other payload"),
        ((3, "non_finite", (0, 0)), None),
        ((3, "non_finite"), "without a defect"),
        ((3, "zero_weight", (1, 2), 0), None),
        ((3, "zero_weight"), "its clip_count is 16"),
        ((3, "wrong_shape"), "no payload of a wrong size"),
        ((3, "link_full"), "not a known reason"),
    ],
)
def test_refusal_reason_must_be_true(builder, arguments, objection):
    builder.settings = {"round": {"max_staleness_versions": 2}}
    add_refusal(builder, *arguments)
    if objection is None:
        assert builder.verify_files().get_check("P5").violations == []
    else:
        builder.assert_violation("P5", objection)


def test_refused_and_merged(builder):
    replace_acknowledgement(builder, events.ContributionRefused, "stale")
    builder.assert_violation("P5", "was refused, but is merged in version 3")


def test_lost_needs_a_crash_and_may_be_merged(builder):
    replace_acknowledgement(builder, events.ContributionLost, "crash")
    builder.assert_violation("P5", "its relay had not crashed")
    builder.add_fault("crash", [7], 460, 470)
    builder.assert_clean()


def test_repeated_outcome_needs_a_crash(builder):
    row = builder.pop_row(events.ContributionAcknowledged)
    builder.history += [row, replace(row, time_us=500 * SECOND_US)]
    builder.assert_violation("P5", "two outcomes without a crash")
    builder.add_fault("crash", [7], 470, 480)
    builder.assert_clean()


@pytest.mark.parametrize(
    ("row_type", "field", "fragment"),
    [
        (events.ContributionAcknowledged, 1, None),
        (events.ContributionSuperseded, "superseded", "two different outcomes"),
        (events.ContributionSuperseded, "superseded", "was superseded, but is merged"),
        (events.ContributionLost, "crash", "two different outcomes"),
    ],
)
def test_only_the_same_outcome_may_follow_a_rollback(builder, row_type, field, fragment):
    first = next(row for row in builder.history if type(row) is events.ContributionAcknowledged)
    builder.history.append(row_type(500 * SECOND_US, *astuple(first)[1:-1], field))
    builder.add_fault("crash", [6], 470, 480)
    if fragment:
        builder.assert_violation("P5", fragment)
    else:
        builder.assert_clean()


def test_superseded_needs_a_later_base(builder):
    replace_acknowledgement(builder, events.ContributionSuperseded, "superseded")
    builder.assert_violation("P5", "no contribution with a later base")
    builder.assert_violation("P5", "was superseded, but is merged")


def test_step_without_outcome(builder):
    builder.pop_row(events.StepApplied)
    builder.assert_violation("P5", "step 0 of sensor-3 (relay-1, attachment 0, base_version 2)")


def test_step_sent_twice(builder):
    builder.history += [builder.pop_row(events.StepSent)] * 2
    builder.assert_violation("P5", "was sent 2 times")


def test_step_refused_and_used(builder):
    replace_applied_step(builder, events.StepRefused, "late")
    builder.assert_violation("P5", "but the relay used it")


@pytest.mark.parametrize("reason", ["moved", "crash", "job_ended", "unlisted"])
def test_abandonment_without_its_cause(builder, reason):
    replace_applied_step(builder, events.StepAbandoned, reason)
    builder.assert_violation("P5", "the record shows no such cause")


def test_abandonment_after_move(builder):
    replace_applied_step(builder, events.StepAbandoned, "moved")
    builder.history.append(events.SensorMoved(425 * SECOND_US, 3, 0, 1))
    builder.assert_clean()


@pytest.mark.parametrize(
    "tags", [{"base_version": 3}, {"relay": 0}, {"attachment": 1}, {"step": 1}]
)
def test_f3_gradient_with_other_tags(builder, tags):
    builder.history.append(replace(builder.pop_row(events.StepApplied), **tags))
    builder.assert_violation("F3", "the sensor sent no activations with those tags")


def test_f3_gradient_applied_twice(builder):
    builder.history += [builder.pop_row(events.StepApplied)] * 2
    builder.assert_violation("F3", "it had already been applied")


def test_f3_gradient_that_the_relay_never_sent(builder):
    builder.pop_row(events.GradientsSent)
    builder.assert_violation("F3", "the relay sent no gradient")


def test_f3_stale_gradient_after_move(builder):
    builder.history.append(events.SensorMoved(418 * SECOND_US, 3, 0, 1))
    builder.assert_violation("F3", "the sensor had moved")


def test_f3_activations_used_twice(builder):
    builder.history += [builder.pop_row(events.GradientsSent)] * 2
    builder.assert_violation("F3", "2 times")


def test_p5_trained_work_that_is_never_sent(builder):
    builder.history += [
        events.RelayAdopted(610_000_000, 0, 3, bytes.fromhex(builder.manifests[3]["digest"])),
        events.TrainingStarted(610_000_000, 0, 3, 2),
        events.TrainingFinished(640_000_000, 0, 3, 16, 900, 900),
    ]
    builder.add_transmission(1, 6, 609, 610, builder.facts["version_byte_count"], "version")
    builder.assert_clean()  # no contact begins afterwards
    builder.add_ground_contact(0, 2, 700, 800)
    builder.assert_violation("P5", "relay-0.v3 was trained by 640 s, but was never sent")
    builder.add_fault("crash", [6], 650, 660)
    builder.add_transmission(0, 1, 900, 901, 100)  # the job goes on after the restart
    builder.assert_violation("P5", "was never sent")
    builder.history.append(events.ContributionLost(660_000_000, 0, 3, b"", "crash"))
    builder.assert_clean()


def test_p5_crash_in_an_earlier_round_does_not_end_a_step(builder):
    row = builder.pop_row(events.StepApplied)
    builder.history.append(events.StepAbandoned(*astuple(row), "crash"))
    builder.add_fault("crash", [11], 100, 110)
    builder.assert_violation("P5", "was abandoned as 'crash'")
    builder.add_fault("crash", [11], 420, 430)
    builder.assert_clean()


@pytest.mark.parametrize(("relay", "attachment"), [(0, 7), (1, 0)])
def test_f3_step_with_the_tags_from_before_a_move(builder, relay, attachment):
    builder.history.append(events.SensorMoved(300_000_000, 0, relay, attachment))
    builder.assert_violation("F3", f"had moved to relay-{relay} with attachment {attachment}")


def test_f3_gradient_for_a_version_that_is_not_adopted(create_builder):
    replaced, skipped = create_builder("replaced"), create_builder("skipped")
    replaced.history.append(replace(replaced.pop_row(events.SensorAdopted), time_us=220_000_000))
    skipped.pop_row(events.SensorAdopted)
    for builder, version in ((replaced, 1), (skipped, 2)):
        builder.assert_violation("F3", f"base_version {version}) was applied")


def test_step_keys_equal_numpys_ranks_across_batches():
    columns = np.random.default_rng(0).integers(-128, 128, (2, 100_000), np.int8)
    expected = np.unique(columns.astype(np.int64).T @ [256, 1], return_inverse=True)[1]
    assert np.array_equal(number_tuples(columns), expected)


def test_step_keys_do_not_overflow():
    columns = np.array([[2**40, 0, 2**40, 2**40], [2**62, 5, 2**62, 0], [7, 7, 7, 2**50]])
    assert number_tuples(columns).tolist() == [2, 0, 2, 1]


@pytest.mark.parametrize("was_lost", [False, True])
def test_superseded_work_may_not_be_refused_later(builder, was_lost):
    key = (0, 0, OTHER_DIGEST)
    add_refusal(builder, 0, "duplicate")
    builder.history.append(events.ContributionSuperseded(612 * SECOND_US, *key, "superseded"))
    if was_lost:
        builder.history.append(events.ContributionLost(601 * SECOND_US, 0, 0, b"", "crash"))
    builder.add_fault("crash", [6], 600, 601)
    builder.add_fault("crash", [6], 614, 615)
    violations = builder.verify_files().get_check("P5").violations
    assert any("two different outcomes" in text for text in violations)


@pytest.mark.parametrize("is_sent_again", [False, True])
def test_lost_work_has_a_new_outcome_only_if_it_is_sent_again(builder, is_sent_again):
    key = (0, 0, OTHER_DIGEST)
    add_refusal(builder, 0, "duplicate")
    builder.history.append(events.ContributionLost(614 * SECOND_US, *key, "crash"))
    if is_sent_again:
        builder.history.append(events.ContributionSent(616 * SECOND_US, *key, 16, 1, (1, 2)))
    builder.add_fault("crash", [6], 612, 613)
    violations = builder.verify_files().get_check("P5").violations
    assert any("two outcomes without a crash" in text for text in violations) != is_sent_again
