"""The history export of the constructed run."""

import io
import json

import pytest

from orbitsplit.errors import InputError
from orbitsplit.records import events
from orbitsplit.records.export import EVENT_NAMES, write_history
from orbitsplit.records.log import ROW_TYPES
from orbitsplit.records.run import load_run

CONTRIBUTION_FIELDS = {"id", "payload_digest", "reason"}
STEP_FIELDS = {"relay", "attachment", "base_version", "step"}
PUBLIC_FIELDS = {
    "version_adopted": {"version", "digest"},
    "contribution_sent": {"id", "base_version", "clip_count", "payload_digest", "peer"},
    "contribution_acknowledged": {"id", "version"},
    "contribution_refused": CONTRIBUTION_FIELDS,
    "contribution_lost": CONTRIBUTION_FIELDS,
    "contribution_superseded": CONTRIBUTION_FIELDS,
    "step_sent": STEP_FIELDS,
    "step_applied": STEP_FIELDS,
    "step_refused": STEP_FIELDS | {"reason"},
    "step_abandoned": STEP_FIELDS | {"reason"},
    "sensor_moved": {"relay", "attachment"},
}


def export_entries(builder, **arguments):
    stream = io.StringIO()
    write_history(load_run(builder.write_files()), stream, **arguments)
    return [json.loads(line) for line in stream.getvalue().splitlines()]


def test_every_row_type_has_an_event_name():
    resolved_types = {events.GradientsScheduled, events.ScheduleAccepted, events.TrainingExtended}
    assert (
        set(EVENT_NAMES)
        == set(ROW_TYPES) - {events.Transmission, events.PackedSteps} - resolved_types
    )


def test_public_events_have_their_fields(builder):
    builder.history += [
        events.ContributionRefused(1, 0, 0, b"\xab", "stale"),
        events.ContributionLost(1, 0, 0, b"\xab", "crash"),
        events.ContributionSuperseded(1, 0, 0, b"\xab", "superseded"),
        events.StepRefused(1, 0, 0, 0, 0, 0, "late"),
        events.StepAbandoned(1, 0, 0, 0, 0, 0, "moved"),
        events.SensorMoved(1_500_000, 3, 0, 7),
    ]
    entries = {entry["event"]: entry for entry in export_entries(builder)}
    for event, fields in PUBLIC_FIELDS.items():
        assert fields | {"time_s", "client"} <= entries[event].keys()
    assert entries["sensor_moved"] == {
        "time_s": 1.5,
        "client": "sensor-3",
        "event": "sensor_moved",
        "relay": "relay-0",
        "attachment": 7,
    }
    assert entries["contribution_lost"]["payload_digest"] == "ab"
    assert entries["contribution_sent"]["peer"] == "satellite-1"
    assert entries["version_adopted"]["client"] == "reader"


def test_order_is_time_then_the_clients_own(builder):
    entries = export_entries(builder)
    assert len(entries) == len(builder.history)
    times_s = [entry["time_s"] for entry in entries]
    assert times_s == sorted(times_s)
    own_events = [entry["event"] for entry in entries if entry["client"] == "sensor-0"]
    assert own_events == ["version_adopted", "step_sent", "step_applied"] * 3
    builder.history.sort(key=lambda row: -getattr(row, "sensor", 0))  # another placement
    assert export_entries(builder) == entries


def test_links(builder):
    assert {
        "source": "satellite-0",
        "destination": "satellite-1",
        "start_s": 271,
        "end_s": 272,
        "byte_count": 5000,
        "kind": "handoff",
    } in export_entries(builder, links=True)


def test_one_contribution_from_training_to_version(builder):
    entries = export_entries(builder, contribution="relay-1.v1")
    assert [entry["event"] for entry in entries] == [
        *("version_adopted", "training_started", "step_sent", "step_sent", "gradients_sent"),
        *("step_applied", "step_applied", "training_finished", "contribution_sent", "upload_sent"),
        *("contribution_acknowledged", "handoff_started", "term_started", "contribution_merged"),
        *("version_adopted", "version_adopted"),
    ]
    clients = {entry["client"] for entry in entries}
    assert clients == {"relay-1", "sensor-2", "sensor-3", "fleet", "reader"}


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"contribution": "relay-1.v9"}, "has no contribution 'relay-1.v9'"),
        ({"contribution": "12"}, "'12' is not a contribution id"),
        ({"contribution": "relay-1.v1", "links": True}, "cannot be combined"),
    ],
)
def test_invalid_selection(builder, arguments, message):
    with pytest.raises(InputError, match=message):
        export_entries(builder, **arguments)
