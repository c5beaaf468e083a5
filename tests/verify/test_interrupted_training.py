"""P5: the end of a job may interrupt only the training of a relay that is silent."""

from orbitsplit.records import events
from orbitsplit.units import SECOND_US


def test_training_lost_at_the_end_of_the_job(builder):
    builder.history.append(events.ContributionLost(700 * SECOND_US, 0, 3, b"", "job_ended"))
    builder.assert_violation("P5", "its relay was running, and had not finished that training")
    builder.add_fault("pause", [6], 650, 10_000)
    assert builder.verify_files().get_check("P5").passed
