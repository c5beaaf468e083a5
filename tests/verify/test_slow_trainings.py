"""A training that really takes long gives no false violation."""

from tests.verify.test_inclusion_waits import list_late_waits, starved  # noqa: F401

from orbitsplit.records import events
from orbitsplit.records.log import encode_frame
from orbitsplit.units import SECOND_US


def add_slow_attempt(builder, explained_s):
    """Relay 1's first step lasts from 210 s until its work is stale, and again until the stop."""
    computed = []
    for start_s, end_s, version in ((210, 1500, 1), (1510, 2800, 7)):
        builder.history += [
            events.TrainingStarted(start_s * SECOND_US, 1, version, 2),
            events.TrainingFinished(end_s * SECOND_US, 1, version, 0, 900, 0),
        ]
        computed.append(
            events.TrainingComputed(end_s * SECOND_US, 1, version, b"", 0, explained_s * SECOND_US)
        )
    (builder.write_files() / "history/relay-1.log").write_bytes(encode_frame(computed))


def test_relay_whose_first_step_outlasts_the_staleness_limit_has_no_bound(starved):  # noqa: F811
    add_slow_attempt(starved, 5000)
    assert not list_late_waits(starved)


def test_attempt_that_no_transfer_explains_does_not_prolong_the_bound(starved):  # noqa: F811
    add_slow_attempt(starved, 40)
    assert list_late_waits(starved)
