"""Jobs that no protocol could have run better have no violation. W = 100 s."""

import msgspec
from tests.verify.test_progress import list_violated_rules

from orbitsplit.experiment.job.durability import LogSyncer
from orbitsplit.records import events
from orbitsplit.records.layout import WATERMARK_FILE
from orbitsplit.records.log import encode_frame
from orbitsplit.records.watermark import Watermark, read_boot_id
from orbitsplit.units import SECOND_US
from orbitsplit.verify import verify_run


def create_diverged_job(builder, relays):
    """The job fails at 1,500 s. The work of `relays` on the last version is refused at 660 s."""
    builder.status = "failed"
    del builder.events[3]  # Training never stopped.
    digest = bytes.fromhex(builder.manifests[3]["digest"])
    for relay in relays:
        key = (relay, 3, b"zeros")
        builder.history += [
            events.RelayAdopted(610 * SECOND_US, relay, 3, digest),
            events.ContributionSent(645 * SECOND_US, *key, 16, 1, (0, 0)),
            events.ContributionRefused(660 * SECOND_US, *key, "non_finite"),
        ]
    builder.add_transmission(0, 1, 1500, 1501, 10)


def test_job_that_fails_as_diverged_does_not_violate_p4(builder):
    create_diverged_job(builder, [0, 1])
    builder.assert_clean()


def test_gap_is_eligible_while_one_relay_has_not_diverged(builder):
    create_diverged_job(builder, [0])
    assert list_violated_rules(builder) == [1]


def test_unsynced_rows_that_a_disk_zeroed_without_a_reboot_are_an_omission(builder):
    verdict = resume_without_relay_rows(builder, bytes(100))
    assert verdict.passed, verdict.format_text()
    assert verdict.get_check("P2").result == "partial"


def test_incomplete_frame_of_a_kill_excuses_no_absent_row(builder):
    tail = encode_frame([events.TrainingStarted(0, 0, 0, 1)])[:-1]
    assert not resume_without_relay_rows(builder, tail).get_check("P2").passed


def resume_without_relay_rows(builder, tail):
    """Return the verdict after a cold start in the same boot, of a log that ends with `tail`."""
    lost_rows = [
        row
        for row in builder.history
        if isinstance(row, events.RelayRow) and 205 * SECOND_US <= row.time_us < 399 * SECOND_US
    ]
    builder.history = [row for row in builder.history if row not in lost_rows]
    builder.events.append(events.ColdStarted(399 * SECOND_US, "resume"))
    directory = builder.write_files()
    (directory / "history/clients.log").write_bytes(encode_frame(builder.history) + tail)
    watermark = Watermark(205 * SECOND_US, read_boot_id(), {})
    (directory / WATERMARK_FILE).write_bytes(msgspec.json.encode(watermark))
    LogSyncer(directory, 399 * SECOND_US).sync_run()
    return verify_run(directory)
