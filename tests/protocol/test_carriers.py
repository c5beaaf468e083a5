"""The safety rules of store and forward, for single nodes and for whole jobs."""

import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from tests.protocol.harness import (
    WINDOW_S,
    advance_time,
    create_context,
    create_ground_scenario,
    create_header,
    create_trial,
    run_job,
)
from tests.seeded import contact_plans
from tests.seeded.promises import ViolationError, select_rows
from tests.seeded.scenarios import FIRST_GROUND_SEED
from tests.seeded.trial import Trial

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.contribution import Contribution
from orbitsplit.protocol.access.upload import Upload
from orbitsplit.protocol.backoff import Backoff
from orbitsplit.protocol.consensus.record import Outcome, encode
from orbitsplit.protocol.context import Effects
from orbitsplit.protocol.custody.carrier import SatelliteCarrier
from orbitsplit.protocol.custody.carrier_choice import Choice
from orbitsplit.protocol.custody.handover import Copy, Handover
from orbitsplit.protocol.custody.relay import CarriedRelay
from orbitsplit.protocol.custody.status import StatusPublisher
from orbitsplit.protocol.stored import read_record
from orbitsplit.records import events
from orbitsplit.simulation.cold_start import create_first_write
from orbitsplit.simulation.links import SatelliteLinks
from orbitsplit.simulation.world import build_world
from orbitsplit.units import NEVER_US, SECOND_US

PAYLOAD = bytes(1000)


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    settings = {"constellation.buffer_bytes": 2500, "round.max_staleness_versions": 2}
    return build_world(create_ground_scenario(tmp_path_factory.mktemp("plan"), overrides=settings))


class Node:
    """A program whose disk keeps only the transactions that are synced."""

    def __init__(self, world, node, create_program, boot_s=0, disk=None):
        self.disk, self.history = {} if disk is None else disk, []
        self.context = create_context(world, node, boot_s * SECOND_US, self.disk)
        self.program = create_program(self.context)

    def deliver_message(self, sender, message, reply_type=object):
        self.program.handle_message(sender, message)
        return self.run_for(0, reply_type)

    def run_for(self, seconds, message_type=object):
        advance_time(self.context, seconds)
        effects, self.context.effects = self.context.effects, Effects()
        for key, value in effects.stores.items():
            if value is None:
                self.disk.pop(key, None)
            elif effects.needs_sync:
                self.disk[key] = value
        self.history += effects.history
        return [message for _, message, _ in effects.sends if isinstance(message, message_type)]


def upload_payload(carrier, relay):
    part = m.UploadPart(create_header(relay, PAYLOAD), 0, PAYLOAD)
    node = carrier.context.environment.node_table.get_relay_node(relay)
    return carrier.deliver_message(node, part, m.PendingReceipt)


def offer_status(carrier, confirmed_us, version, outcomes=()):
    state = create_first_write(carrier.context.environment).record.round
    latest = replace(state.versions[0], number=version)
    status = m.RoundStatus(confirmed_us, latest, 0, encode(outcomes), (), ())
    carrier.deliver_message(1, m.StatusOffer(status, -1))
    carrier.run_for(WINDOW_S / 4)


def list_forwarded_bundles(world, disk):
    """Restart satellite 0 from `disk` as its pass over station 0 begins."""
    carrier = Node(world, 0, SatelliteCarrier, WINDOW_S, disk)
    transfers = carrier.run_for(0, m.CustodyTransfer)
    return carrier, [bundle for transfer in transfers for bundle in transfer.bundles]


def test_carrier_keeps_a_payload_from_its_own_receipt_to_the_next(world):
    carrier = Node(world, 0, SatelliteCarrier)
    (receipt,) = upload_payload(carrier, 0)
    assert WINDOW_S <= receipt.arrival_us / SECOND_US < 1.1 * WINDOW_S
    for _ in range(2):
        carrier, (bundle,) = list_forwarded_bundles(world, carrier.disk)
        assert bundle.data == PAYLOAD
    station, keys = world.node_table.stations[0], (bundle.get_key(),)
    carrier.deliver_message(station, m.CustodyReceipt((), keys, 1))
    assert carrier.disk
    carrier.deliver_message(station, m.CustodyReceipt(keys, (), 0))
    assert not carrier.disk


def test_carrier_forwards_interleaved_uploads_payload_by_payload(world):
    carrier = Node(world, 0, SatelliteCarrier)
    for offset in (0, 500):
        for relay in range(2):
            part = m.UploadPart(create_header(relay, PAYLOAD), offset, PAYLOAD[offset:][:500])
            carrier.deliver_message(world.node_table.relays[relay], part)
    bundles = carrier.run_for(WINDOW_S, m.CustodyTransfer)[0].bundles
    assert [bundle.header.relay for bundle in bundles] == [0, 0, 1, 1]


def test_full_buffer_gives_no_receipt_and_evicts_nothing(world):
    carrier = Node(world, 0, SatelliteCarrier)
    assert [len(upload_payload(carrier, relay)) for relay in (0, 0, 1, 2)] == [1, 1, 1, 0]
    bundle = m.Bundle(create_header(2, PAYLOAD), 0, PAYLOAD)
    (receipt,) = carrier.deliver_message(1, m.CustodyTransfer((bundle,)), m.CustodyReceipt)
    assert (receipt.keys, receipt.returned_keys) == ((), (bundle.get_key(),))
    assert [item.header.relay for item in list_forwarded_bundles(world, carrier.disk)[1]] == [0, 1]


def test_grants_book_the_buffer(world):
    carrier, replies = Node(world, 0, SatelliteCarrier), []
    for relay, node in enumerate(world.node_table.relays):
        request = m.CustodyRequest(-1, create_header(relay, PAYLOAD), 0, 0, NEVER_US)
        replies += carrier.deliver_message(node, request)
    assert list(map(type, replies)) == [m.UploadGrant, m.UploadGrant, m.UploadDeferred]


@pytest.mark.parametrize(
    ("version", "recorded_base", "expected_reason", "bundle_count"),
    [(2, -1, None, 1), (3, -1, "stale", 0), (3, 0, "merged", 0), (3, 1, None, 0)],
)
def test_status_refuses_only_stale_work_that_no_version_can_hold(
    world, version, recorded_base, expected_reason, bundle_count
):
    """The limit is 2. With a later recorded base, only the archive knows whether it was merged."""
    carrier, header = Node(world, 0, SatelliteCarrier), create_header(0, PAYLOAD)
    upload_payload(carrier, 0)
    merged = Outcome(0, recorded_base, header.payload_digest, recorded_base + 1, None)
    offer_status(carrier, 0, version, [merged] * (recorded_base >= 0))
    query = m.StatusQuery(header, 0, 0)
    (reply,) = carrier.deliver_message(world.node_table.relays[0], query, m.StatusReply)
    assert (reply.outcome and (reply.outcome.reason or "merged")) == expected_reason
    assert len(list_forwarded_bundles(world, carrier.disk)[1]) == bundle_count


def test_carrier_ignores_an_older_status(world):
    carrier = Node(world, 0, SatelliteCarrier)
    offer_status(carrier, 2, version=2)
    offer_status(carrier, 1, version=1)
    query = m.StatusQuery(None, 0, 0)
    (reply,) = carrier.deliver_message(world.node_table.relays[0], query, m.StatusReply)
    assert (reply.confirmed_us, reply.latest_version) == (2, 2)


@pytest.mark.parametrize(("confirmed_s", "is_adopted"), [(9, False), (10, True)])
def test_restarted_relay_needs_a_status_from_after_its_boot(world, confirmed_s, is_adopted):
    relay = Node(world, world.node_table.relays[0], lambda item: CarriedRelay(item, False), 10)
    first = create_first_write(world)
    (info,) = first.record.round.versions
    file = first.blobs[info.digest]
    relay.run_for(1)
    relay.deliver_message(0, m.StatusReply(confirmed_s * SECOND_US, 0, -1, None, 0, ()))
    relay.deliver_message(0, m.VersionPart(0, info, len(file), 0, file, 0))
    assert bool(select_rows(relay.history, events.RelayAdopted)) == is_adopted


def test_relay_keeps_its_payload_until_the_outcome_of_that_payload(tmp_path):
    trial = create_trial(create_ground_scenario(tmp_path), 0)
    trial._start_simulation(0)
    while not any(row.relay == 0 for row in select_rows(trial.read_history(), events.UploadSent)):
        trial._simulation.run_slot()
    node = trial.world.node_table.relays[0]
    disk = dict(trial._files.disks[node])
    relay = Node(trial.world, node, lambda item: CarriedRelay(item, False), 6 * WINDOW_S, disk)
    header, now_us = relay.program.upload.header, relay.context.now_us
    relay.run_for(0)
    relay.deliver_message(0, m.StatusReply(now_us, 0, -1, None, -1, ()))
    prefix = header.payload_digest[: m.DIGEST_PREFIX_BYTE_COUNT]
    relay.deliver_message(0, m.PendingReceipt(prefix, 0, header.byte_count, now_us))
    outcome = Outcome(0, header.base_version, bytes(32), 1, None)
    relay.deliver_message(0, m.StatusReply(now_us, 1, header.base_version, outcome, -1, ()))
    assert relay.program.upload and not select_rows(relay.history, events.ContributionAcknowledged)
    outcome = replace(outcome, payload_digest=header.payload_digest)
    relay.deliver_message(0, m.StatusReply(now_us, 1, header.base_version, outcome, -1, ()))
    assert select_rows(relay.history, events.ContributionAcknowledged)


def test_status_is_stored_by_a_quorum_and_has_the_start_of_its_write(tmp_path, monkeypatch):
    scenario = create_ground_scenario(tmp_path, overrides={"links.terrestrial_latency_s": 1})
    trial, publish_record, ages_us = create_trial(scenario, 600), StatusPublisher.publish_record, []

    def check_record(publisher, record, started_us, *arguments):
        stored = filter(None, map(read_record, trial.list_disks()))
        assert sum(item.get_position() >= record.get_position() for item in stored) >= 3
        ages_us.append(publisher._context.now_us - started_us)
        publish_record(publisher, record, started_us, *arguments)

    monkeypatch.setattr(StatusPublisher, "publish_record", check_record)
    trial.run()
    assert min(ages_us) >= 2 * SECOND_US


@pytest.mark.parametrize(
    ("crosslinks", "min_count"), [("none", 6), ("intermittent", 6), ("ring", 24)]
)
def test_crosslinks_only_add_routes(tmp_path, crosslinks, min_count):
    trial = run_job(create_ground_scenario(tmp_path, crosslinks), 24 * WINDOW_S, "fault_free")
    rows = select_rows(trial.read_history(), events.ContributionAcknowledged)
    assert all(sum(row.relay == relay for row in rows) >= min_count for relay in range(3))
    assert not trial.world.branch_counts["upload_retransmitted"]


@pytest.mark.parametrize("crosslinks", ["none", "ring"])
@pytest.mark.parametrize(
    "fault",
    [
        {"targets": ["satellites"], "disk": "empty", "duration_s": 5, "every_s": 470},
        {"targets": ["satellites", "stations"], "disk": "old", "duration_s": 5, "every_s": 470},
        {"targets": ["relays"], "disk": "old", "duration_s": 5, "every_s": 610},
        {"targets": ["station-0"], "kind": "link_outage", "duration_s": 2000},
        {"targets": ["stations"], "kind": "pause", "duration_s": 400},
        {"targets": ["aggregator", "replica"], "every_s": 1000},
    ],
)
def test_jobs_with_full_buffers_survive_faults(tmp_path, crosslinks, fault):
    settings = {"faults": [fault | {"at_s": 470}], "constellation.buffer_bytes": 2500}
    trial = run_job(create_ground_scenario(tmp_path, crosslinks, settings), 3000)
    assert not select_rows(trial.events, events.ColdStarted)
    assert trial.world.branch_counts["grant_waits_for_space"]


def test_payloads_of_a_lost_carrier_are_uploaded_again_and_merged_once(tmp_path):
    fault = {"targets": ["satellite-3"], "at_s": 4 * WINDOW_S - 5}
    trial = run_job(create_ground_scenario(tmp_path, overrides={"faults": [fault]}), 1500)
    assert trial.world.branch_counts["upload_retransmitted"] == 3
    assert not select_rows(trial.read_history(), events.ContributionRefused)


def test_relays_that_wait_for_stale_refusals_do_not_delay_a_commit(tmp_path):
    scenario = create_ground_scenario(tmp_path, overrides={"round.max_staleness_versions": 0})
    # Only relay 0 contributes to version 1. The others can fetch it at 420 s, and deliver at 540 s.
    passes = [(0, "station-0", 0, 120), (0, "relay-0", 0, 100), (1, "station-0", 300, 420)]
    passes += [(1, "station-0", 540, 660), (2, "station-0", 1000, 9000)]
    for relay in ("relay-1", "relay-2"):
        passes += [(0, relay, 0, 15), (1, relay, 420, 540)]
    for start_s, relay in itertools.product(range(1000, 9000, 125), range(3)):
        passes.append((2, f"relay-{relay}", start_s, start_s + WINDOW_S))
    rows = [
        row
        for satellite, peer, *period_s in passes
        for row in contact_plans.format_contact(f"satellite-{satellite}", peer, *period_s, 2000)
    ]
    contact_plans.write_contact_plan(tmp_path / "plan.csv", rows)
    run_job(scenario, 1500)


@pytest.mark.parametrize(("delay_s", "is_replaced"), [(WINDOW_S / 2, False), (8 * WINDOW_S, True)])
def test_receipt_far_behind_the_plan_starts_another_upload(world, delay_s, is_replaced):
    context = create_context(world, world.node_table.relays[0])
    header = create_header(0, PAYLOAD)
    upload = SimpleNamespace(
        header=header, start=len(PAYLOAD), is_stale=False, announce_contribution=lambda _: None
    )
    handover = Handover(context, upload, Backoff(context, SECOND_US))
    handover.advance_upload(0)
    arrival_us = round((WINDOW_S + delay_s) * SECOND_US)
    handover.handle_receipt(0, m.PendingReceipt(b"", 0, len(PAYLOAD), arrival_us))
    assert handover.advance_upload(0) == (WINDOW_S * SECOND_US if is_replaced else NEVER_US)


def test_late_receipt_of_an_abandoned_carrier_does_not_end_the_upload(world):
    """Satellite 5 is not the carrier of the current request, and its route is 8W late."""
    context = create_context(world, world.node_table.relays[0])
    header = create_header(0, PAYLOAD)
    upload = SimpleNamespace(
        header=header, start=len(PAYLOAD), is_stale=False, announce_contribution=lambda _: None
    )
    handover = Handover(context, upload, Backoff(context, SECOND_US))
    timeout_us = handover.advance_upload(0)
    handover.handle_receipt(5, m.PendingReceipt(b"", 0, len(PAYLOAD), 9 * WINDOW_S * SECOND_US))
    assert handover.advance_upload(0) == timeout_us < NEVER_US


def test_carrier_answers_a_query_again_after_an_outage_has_lost_every_repeat(world):
    carrier, node = Node(world, 0, SatelliteCarrier), world.node_table.relays[0]
    offer_status(carrier, 0, 0)
    replies = carrier.deliver_message(node, m.StatusQuery(None, 0, NEVER_US), m.StatusReply)
    while replies:
        carrier.program.handle_undelivered(node, *replies)
        replies = carrier.run_for(0, m.StatusReply)
    assert len(carrier.run_for(world.timing.tick_us / SECOND_US, m.StatusReply)) == 1


def test_relay_chooses_its_carrier_again_when_a_station_returns(tmp_path, monkeypatch):
    """Without the returned station, it would wait for a later pass."""
    world = build_world(create_ground_scenario(tmp_path))
    relay = Node(world, world.node_table.relays[0], lambda context: CarriedRelay(context, True))
    header, choices = create_header(0, PAYLOAD), []

    def wait_for_later_pass(context, _, deadline_us, *arguments):
        choices.append((context.silent_stations, deadline_us))
        return Choice(None, 9000 * SECOND_US, 5000 * SECOND_US)

    monkeypatch.setattr("orbitsplit.protocol.custody.handover.choose_carrier", wait_for_later_pass)
    relay.program.upload = Upload(relay.context, Contribution(header, (), 0), PAYLOAD)
    station = world.node_table.stations[0]
    for confirmed_us, silent in enumerate([(station,), (station,), ()]):
        relay.deliver_message(0, m.StatusReply(confirmed_us, 0, -1, None, -1, silent))
    assert choices == [((station,), 0), ((), 0)]


def test_relay_uploads_a_further_copy_when_a_station_returns(tmp_path):
    world = build_world(create_ground_scenario(tmp_path))
    relay = Node(world, world.node_table.relays[0], lambda context: CarriedRelay(context, True))
    contribution = Contribution(create_header(0, PAYLOAD), (), 0)
    relay.program.upload = Upload(relay.context, contribution, PAYLOAD)
    relay.program._get_handover()._copies.append(Copy(9000 * SECOND_US, frozenset([5])))
    relay.context.record_silent_stations(0, (world.node_table.stations[0],))
    assert relay.deliver_message(0, m.StatusReply(1, 0, -1, None, -1, ()), m.CustodyRequest)


@pytest.mark.parametrize("arrival_us", [0, 9000 * SECOND_US])
def test_relay_asks_for_later_statuses_while_a_station_is_silent(tmp_path, arrival_us):
    world = build_world(create_ground_scenario(tmp_path, "ring"))
    relay = Node(world, world.node_table.relays[0], lambda context: CarriedRelay(context, True))
    contribution = Contribution(create_header(0, PAYLOAD), (), arrival_us)
    relay.program.upload = Upload(relay.context, contribution, PAYLOAD)
    relay.program._get_handover().first_arrival_us = arrival_us
    relay.program._prefetches = not arrival_us  # A prefetch would ask for a status too.
    reply = m.StatusReply(0, 0, -1, None, -1, (world.node_table.stations[0],))
    queries = relay.deliver_message(0, reply, m.StatusQuery)
    if arrival_us:  # No outcome is due, so it asks only once such a status can exist.
        queries = relay.run_for(2 * WINDOW_S, m.StatusQuery)
    assert f"confirmed_us={WINDOW_S * SECOND_US // 2}," in repr(queries)


def test_few_queued_bytes_cost_no_further_step_on_an_open_link(world):
    """Satellite 0 sees a station from 120 s to 240 s. The last step of that pass must still count."""
    carrier = Node(world, 0, SatelliteCarrier)
    routes, forwarder = world.get_routes(), carrier.program._forwarder
    time_us = 240 * SECOND_US - 3 * routes.step_us // 2
    idle_us = forwarder.estimate_arrival_us(time_us, 0)
    assert forwarder.estimate_arrival_us(time_us, 100) == idle_us <= 240 * SECOND_US


def test_carrier_repeats_a_lost_request_for_a_version(world):
    carrier = Node(world, 0, SatelliteCarrier, WINDOW_S)
    state, station = create_first_write(world).record.round, world.node_table.stations[0]
    offer = m.StatusOffer(m.RoundStatus(0, state.versions[0], 0, state.outcomes, (), ()), 0)
    (request,) = carrier.deliver_message(station, offer, m.DownloadRequest)
    carrier.program.handle_undelivered(station, request)
    assert carrier.run_for(WINDOW_S / 12, m.DownloadRequest) == [request]


def test_carrier_takes_the_silent_stations_from_a_relays_newer_status(world):
    carrier, stations = Node(world, 0, SatelliteCarrier), tuple(world.node_table.stations[:1])
    for status_us, silent in ((1, stations), (0, ())):
        request = m.CustodyRequest(0, create_header(0, PAYLOAD), 0, 0, 0, status_us, silent)
        (reply,) = carrier.deliver_message(world.node_table.relays[0], request)
        assert reply.arrival_us > 3 * WINDOW_S * SECOND_US  # at station 1


def add_version(carrier, number):
    """Return the version's size."""
    first = create_first_write(carrier.context.environment)
    (info,) = first.record.round.versions
    file = first.blobs[info.digest]
    carrier.program.handle_message(1, m.VersionPart(number, info, len(file), 0, file, 0))
    return len(file)


@pytest.mark.parametrize(
    ("rest_s", "received_fraction", "expected_version"),
    [
        pytest.param(60, 0.1, 1, id="little_is_discarded"),
        pytest.param(60, 0.99, 0, id="both_fit"),
        pytest.param(2, 0.99, 1, id="only_one_fits"),
        pytest.param(0.1, 0.99, 0, id="only_the_rest_fits"),
    ],
)
def test_later_version_replaces_a_partial_one_if_it_fits_the_pass(
    world, rest_s, received_fraction, expected_version
):
    carrier = Node(world, 0, SatelliteCarrier)
    for number in range(2):
        byte_count = add_version(carrier, number)
    offer_status(carrier, 0, version=1)
    carrier.run_for(0.75 * WINDOW_S - rest_s)
    request = m.DownloadRequest(0, 0, 0, int(received_fraction * byte_count))
    (part,) = carrier.deliver_message(world.node_table.relays[0], request, m.VersionPart)
    assert part.version == expected_version


@pytest.mark.parametrize(
    ("rest_s", "is_prefetch", "expected_versions"),
    [(60, True, []), (8, True, [1]), (1, True, []), (8, False, [])],
)
def test_prefetch_is_replaced_only_at_the_last_chance(
    world, rest_s, is_prefetch, expected_versions
):
    carrier = Node(world, 0, SatelliteCarrier)
    carrier.context.device.is_transmitting = lambda node: True
    add_version(carrier, 0)
    offer_status(carrier, 0, version=0)
    carrier.run_for(0.75 * WINDOW_S - rest_s)
    request = m.DownloadRequest(0, 0, -1, 0, is_prefetch=is_prefetch)
    assert carrier.deliver_message(world.node_table.relays[0], request, m.VersionPart)
    add_version(carrier, 1)
    assert [part.version for part in carrier.run_for(0, m.VersionPart)] == expected_versions


def test_idle_relay_is_served_before_a_prefetch(world):
    carrier, (busy, idle, _) = Node(world, 0, SatelliteCarrier), world.node_table.relays
    add_version(carrier, 0)
    offer_status(carrier, 0, version=0)
    carrier.program.handle_message(busy, m.DownloadRequest(0, 0, -1, 0, is_prefetch=True))
    carrier.program.handle_message(idle, m.DownloadRequest(SECOND_US, 0, -1, 0))
    advance_time(carrier.context, 0)
    assert [node for node, _, _ in carrier.context.effects.sends] == [idle, busy]


def test_buffers_of_one_payload_starve_no_relay():
    Trial(FIRST_GROUND_SEED + 1939).run()


def create_known_miss(seed, cause):
    mark = pytest.mark.xfail(strict=True, raises=ViolationError, reason="a known miss")
    return pytest.param(seed, id=cause, marks=mark)


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(3647004026, id="upload_waits_for_a_buffer_of_one_payload"),
        pytest.param(3797004019, id="outcome_with_such_buffers_and_failed_contacts"),
        pytest.param(3797004052, id="delivery_on_lossy_links_with_lost_disks"),
        pytest.param(3147004038, id="training_after_both_invited_sensors_moved"),
        pytest.param(3148000041, id="carrier_restarts_with_a_query"),
        pytest.param(3297002039, id="two_queries_are_lost"),
        pytest.param(3147002001, id="status_precedes_its_version_at_the_staleness_limit"),
        pytest.param(3647002008, id="previous_download_fills_the_pass"),
        pytest.param(3549000088, id="relay_awaits_the_timeout_of_a_finished_download"),
        pytest.param(3649001176, id="replacement_fits_the_pass_without_slack"),
        pytest.param(3649500008, id="prefetches_precede_an_idle_relay"),
        pytest.param(3047000039, id="almost_complete_download_is_discarded"),
        pytest.param(3020000415, id="replacement_delays_an_idle_relay"),
        pytest.param(3270000325, id="duplicate_precedes_the_sum_that_holds_it"),
        pytest.param(3020000045, id="interleaved_bundles_fill_a_stations_pass"),
        pytest.param(3770000213, id="deferred_relay_waits_for_a_carrier_with_crosslinks"),
        pytest.param(3299000067, id="deferred_relay_skips_carriers_with_space"),
        pytest.param(3048001114, id="moved_sensors_wait_for_a_slow_download"),
        pytest.param(3149000014, id="staleness_limit_of_one"),
        pytest.param(3577000367, id="first_receipt_is_lost_three_times"),
        create_known_miss(3520010027, "moved_sensors_wait_for_a_later_status"),
        create_known_miss(3649000068, "idle_relays_finish_a_superseded_download"),
        create_known_miss(3270010333, "region_queues_for_buffers_of_one_payload"),
        pytest.param(3370000305, id="first_pass_arrives_just_after_the_best"),
        create_known_miss(3120010312, "concurrent_uploads_share_a_slow_station_link"),
        create_known_miss(3020010518, "earlier_carriers_have_no_volume_left"),
        create_known_miss(3270010518, "statuses_fill_a_slowed_station_link"),
        pytest.param(3370010400, id="full_buffers_postpone_the_first_merge_beyond_the_stop"),
        create_known_miss(3620000506, "failed_crosslinks_split_the_cores_ring"),
        pytest.param(3399000032, id="outage_ends_just_before_the_deadline"),
        pytest.param(3147002020, id="later_carrier_has_a_full_buffer"),
        create_known_miss(3000003220, "staleness_limit_below_the_cycle"),
        pytest.param(3564000018, id="crashes_postpone_the_first_merge"),
        create_known_miss(3500000017, "crashes_and_a_staleness_limit_of_one"),
        create_known_miss(3061000050, "full_buffers_defer_an_upload_three_times"),
        create_known_miss(3077000420, "full_buffers_defer_an_upload_without_a_fault"),
        create_known_miss(3777000059, "uplink_budget_serves_only_the_other_relays"),
    ],
)
def test_carriers_meet_every_deadline(seed):
    Trial(seed).run()


def test_statuses_leave_a_slow_link_to_the_version():
    """With a staleness limit of 1 and buffers of one payload, some relays are in no version."""
    with pytest.raises(ViolationError) as error:
        Trial(FIRST_GROUND_SEED + 3220).run()
    assert all("is in none of the" in text for text in error.value.args)


@pytest.mark.parametrize("tier", ["crosslink", "station", "terrestrial"])
def test_impairment_applies_to_its_tier_alone(tmp_path, tier):
    settings = {"links.impairments": [{"tier": tier, "latency_s": 3}]}
    world = build_world(create_ground_scenario(tmp_path, "ring", settings))
    station, server = world.node_table.stations[0], world.node_table.servers[0]
    pairs = {"crosslink": (0, 1), "station": (station, 0), "terrestrial": (server, station)}
    now_us = (WINDOW_S + 1) * SECOND_US
    for name, (source, destination) in pairs.items():
        links = SatelliteLinks(world, SimpleNamespace(get_rate_factor=lambda *_: 1), source, 0)
        links.transmit_messages(now_us, [(destination, m.CancelRequest(), "control")])
        (delivery,) = links.envelopes
        assert (delivery.arrival_us > now_us + 3 * SECOND_US) == (name == tier)
