"""Directed schedules for the rules that random faults seldom put to the test."""

import dataclasses
import itertools
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from tests.protocol.harness import RecordingNetwork
from tests.seeded.fakes import MemoryFiles
from tests.seeded.trial import Trial

from orbitsplit.fleet.mobility import Mobility
from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.gateway_selection import GatewaySelector
from orbitsplit.protocol.aggregation.ledger import Ledger
from orbitsplit.protocol.archive.outcome_lookup import OutcomeLookup
from orbitsplit.protocol.consensus.record import (
    Archive,
    Holder,
    Member,
    Outcome,
    Shard,
    Term,
    compute_digest,
)
from orbitsplit.protocol.consensus.replica import Replica
from orbitsplit.protocol.context import AdoptedVersion, NodeContext
from orbitsplit.protocol.observations import CorruptionDetected
from orbitsplit.protocol.relay import Relay
from orbitsplit.protocol.satellite import Satellite
from orbitsplit.protocol.stored import format_blob_key
from orbitsplit.protocol.training.effects import TrainingEffects
from orbitsplit.protocol.training.sensor import Sensor
from orbitsplit.protocol.training.steps import Invitation, StepTag
from orbitsplit.protocol.training.trainer import Trainer, TrainingResult
from orbitsplit.records import events
from orbitsplit.simulation.cold_start import check_against_history, create_first_write
from orbitsplit.units import SECOND_US

FIRST_MEMBERS = tuple(Member(satellite, 0) for satellite in range(5))


@pytest.fixture(scope="module")
def world():
    return Trial(0).world


def create_context(world, files, node, boot_us):
    device = SimpleNamespace(
        read=lambda key: files.read(node, key),
        has_value=lambda key: files.has_value(node, key),
        scrub_index=lambda: None,
        list_keys=lambda: files.list_keys(node),
        get_link_backlog=dict,
        _storage=files,
    )
    return NodeContext(world, node, boot_us, device)


class Constellation:
    """Satellites whose messages arrive at once, unless `is_blocked(source, destination, body)`."""

    def __init__(self, world):
        self.world, self.now_us, self.files = world, 0, MemoryFiles(None)
        self.is_blocked = lambda source, destination, body: False
        self.nodes, self.queue, self.delivered, self.observations = {}, [], [], []
        first = create_first_write(world)
        self.installed = m.Write(
            replace(first.record, term=Term(0, 0, 0, 0), members=FIRST_MEMBERS), first.blobs
        )
        for node in world.node_table.satellites:
            self.boot_node(node, self.installed if node < len(FIRST_MEMBERS) else None)

    def boot_node(self, node, installed=None):
        context = create_context(self.world, self.files, node, self.now_us)
        satellite = Satellite(context, None)
        satellite._network.multicast = lambda destinations, body, kind="control": self.queue.extend(
            (node, destination, body) for destination in destinations
        )
        if installed:
            satellite._replica.handle_write(installed)
            satellite._election.restart_timeout()
            if node == 0:
                satellite._election.start_campaign("start")
        self.nodes[node] = (context, satellite)

    def run_for(self, seconds):
        for _ in range(seconds):
            self.now_us += SECOND_US
            for context, _ in self.nodes.values():
                context.now_us = self.now_us
                context.run_timers()
            while self.queue:
                source, destination, body = entry = self.queue.pop(0)
                if not self.is_blocked(*entry):
                    self.delivered.append(entry)
                    self.nodes[destination][1]._dispatch_message(source, body)
            for node, (context, _) in self.nodes.items():
                effects = context.take_effects()
                self.files.commit(node, self.now_us, effects.stores, True)
                self.observations += effects.observations
                if any(isinstance(row, CorruptionDetected) for row in effects.observations):
                    self.boot_node(node)

    def get_aggregator(self):
        return [row for row in self.observations if isinstance(row, events.TermStarted)][
            -1
        ].satellite


def create_submission(world, relay, base_version, value):
    change = np.full(world.learner.value_count, value, np.float32)
    payload = world.learner.merger.encode_change(change).payload
    return m.Submission(
        m.ContributionHeader(relay, base_version, compute_digest(payload), len(payload), 8, None),
        payload,
    )


def test_any_order_and_any_number_of_handoffs_give_the_same_bytes(world):
    first, merger = create_first_write(world), world.learner.merger
    submissions = [
        create_submission(world, relay, 0, value)
        for relay, value in enumerate([1000, 2**-20, -1000])
    ]
    versions = set()
    for order in itertools.permutations(submissions):
        for handoffs in itertools.product([False, True], repeat=len(order)):
            ledger = Ledger(first.record.round, first.blobs, merger, 4, world.relays)
            for submission, is_handed_off in zip(order, handoffs, strict=True):
                assert ledger.apply_submission(submission)
                if is_handed_off:
                    record = replace(first.record, round=ledger.export_state())
                    ledger = Ledger(
                        record.round,
                        ledger.retain_blobs(record.list_blob_digests()),
                        merger,
                        4,
                        world.relays,
                    )
                assert not ledger.apply_submission(submission)
            ledger.close_round(0)
            versions.add(ledger.get_latest())
    assert len(versions) == 1


def test_one_digest_of_an_id_is_merged_and_a_lower_base_keeps_its_outcome(world):
    first = create_first_write(world)
    ledger = Ledger(first.record.round, first.blobs, world.learner.merger, 4, world.relays)
    merged, duplicate = (create_submission(world, 0, 0, value) for value in (1, 2))
    assert ledger.apply_submission(merged)
    assert not ledger.apply_submission(duplicate)
    assert ledger.get_outcome(merged.header).version == 1
    assert ledger.get_outcome(duplicate.header).reason == "duplicate"
    ledger.close_round(0)
    assert ledger.apply_submission(create_submission(world, 0, 1, 3))
    assert not ledger.apply_submission(merged)
    assert ledger.get_outcome(merged.header) is None
    assert ledger.find_recorded_merge(merged.header).version == 1


def test_replica_ignores_a_write_below_its_promise(world):
    constellation = Constellation(world)
    replica, installed = constellation.nodes[1][1]._replica, constellation.installed
    assert replica.handle_prepare(m.Prepare(Term(0, 5, 2, 0), False, False), False).is_granted
    status = replica.handle_write(m.Write(replace(installed.record, sequence=1), installed.blobs))
    assert status.position == installed.record.get_position()


def test_replica_never_stores_a_lower_record(world):
    constellation = Constellation(world)
    replica, installed = constellation.nodes[1][1]._replica, constellation.installed
    for sequence in (2, 1):
        replica.handle_write(m.Write(replace(installed.record, sequence=sequence), installed.blobs))
    assert replica.record.sequence == 2


def test_replica_acknowledges_no_record_whose_blob_is_corrupt_on_its_disk(world):
    constellation = Constellation(world)
    constellation.run_for(2)
    key = format_blob_key(constellation.installed.record.round.state_digest)
    expected = constellation.files.disks[0][key]
    for node in range(len(FIRST_MEMBERS)):
        constellation.files.corrupt_value(node, key)
    constellation.queue.append((6, constellation.get_aggregator(), m.BootQuery(0, 7)))
    constellation.run_for(15)
    assert [body for _, _, body in constellation.delivered if isinstance(body, m.Replies)]
    assert [disk.get(key) for disk in constellation.files.disks.values()].count(expected) >= 3


def test_restarted_replica_checks_the_digest_of_a_blob_with_a_valid_checksum(world):
    constellation = Constellation(world)
    constellation.run_for(2)
    context, satellite = constellation.nodes[1]
    record = satellite._replica.record
    constellation.files.disks[1][format_blob_key(record.round.state_digest)] = b"corrupt"
    status = Replica(context).handle_write(m.Write(replace(record, sequence=99), {}))
    assert list(status.missing) == [record.round.state_digest]


def test_takeover_skips_a_replica_whose_unconfirmed_record_is_corrupt(world):
    constellation = Constellation(world)
    constellation.run_for(2)
    aggregator = constellation.get_aggregator()
    context, satellite = constellation.nodes[aggregator]
    others = [member.satellite for member in satellite._replica.record.members]
    others.remove(aggregator)
    constellation.is_blocked = lambda source, destination, body: (
        isinstance(body, m.Write) and destination != others[0]
    )
    constellation.queue.append((6, aggregator, create_submission(world, 0, 0, 1)))
    constellation.run_for(context.timing.tick_us // SECOND_US + 1)
    digest = constellation.nodes[others[0]][1]._replica.record.round.open_sum_digest
    assert digest
    constellation.files.disks[others[0]][format_blob_key(digest)] = b"corrupt"
    constellation.is_blocked = lambda source, destination, body: aggregator in (source, destination)
    constellation.run_for(300)
    assert constellation.get_aggregator() != aggregator


def test_joint_record_needs_a_quorum_of_both_sets(world):
    new_members = tuple(Member(satellite, 0) for satellite in (0, 1, 2, 3, 5))
    record = replace(
        create_first_write(world).record, members=new_members, old_members=FIRST_MEMBERS
    )
    assert not record.has_quorum({Member(satellite, 0) for satellite in (0, 1, 5)})
    assert not record.has_quorum({Member(satellite, 0) for satellite in (0, 1, 4)})
    assert record.has_quorum({Member(satellite, 0) for satellite in (0, 1, 2)})


def test_replica_set_changes_only_through_a_joint_record(world):
    constellation = Constellation(world)
    constellation.run_for(2)
    constellation.is_blocked = lambda source, destination, body: 4 in (source, destination)
    constellation.run_for(200)
    records = [body.record for _, _, body in constellation.delivered if isinstance(body, m.Write)]
    changes = [
        (earlier, later)
        for earlier, later in itertools.pairwise(records)
        if earlier.members != later.members
    ]
    assert changes
    assert all(later.old_members == earlier.members for earlier, later in changes)


def test_new_aggregator_serves_nothing_before_a_quorum_has_its_write_back(world):
    constellation = Constellation(world)
    constellation.is_blocked = lambda source, destination, body: (
        isinstance(body, m.Write) and destination > 1
    )
    constellation.run_for(3)
    assert constellation.nodes[0][1]._aggregator is not None
    assert not [
        row for row in constellation.observations if type(row).__name__ == "VersionPublished"
    ]


@pytest.mark.parametrize("is_wiped", [False, True])
def test_three_restarted_replicas_form_no_quorum(world, is_wiped):
    constellation = Constellation(world)
    constellation.is_blocked = lambda source, destination, body: 0 in (source, destination)
    constellation.run_for(1)
    for node in (2, 3, 4):
        if is_wiped:
            constellation.files.disks[node] = {}
        constellation.boot_node(node)
    constellation.run_for(200)
    assert not [satellite for _, satellite in constellation.nodes.values() if satellite._aggregator]
    assert not [row for row in constellation.observations if isinstance(row, events.TermStarted)]


def test_handoff_survives_a_message_of_the_old_term_in_the_same_slot(world):
    constellation = Constellation(world)
    constellation.run_for(2)
    aggregator = constellation.get_aggregator()
    record = constellation.nodes[aggregator][1]._replica.record
    successor = next(node for node, _ in record.members if node != aggregator)
    for body in (m.Handoff(record.get_position(), 0, 900 * SECOND_US, 0), m.Heartbeat(record.term)):
        constellation.queue.append((aggregator, successor, body))
    constellation.run_for(1)
    assert constellation.get_aggregator() == successor


def test_deposed_aggregator_steps_down_at_a_contribution_to_a_later_version(world):
    constellation = Constellation(world)
    constellation.run_for(2)
    deposed = constellation.get_aggregator()
    constellation.is_blocked = lambda source, destination, body: source == deposed
    constellation.queue.append((6, deposed, create_submission(world, 0, 1, 1)))
    constellation.run_for(1)
    assert constellation.nodes[deposed][1]._aggregator is None


def test_aggregator_without_a_quorum_answers_no_nonce(world):
    constellation = Constellation(world)
    constellation.run_for(2)
    aggregator = constellation.get_aggregator()
    constellation.is_blocked = lambda source, destination, body: isinstance(body, m.Write)
    constellation.queue.append((6, aggregator, m.BootQuery(0, 7)))
    constellation.run_for(15)
    assert not [body for _, _, body in constellation.delivered if isinstance(body, m.Replies)]


def test_relay_keeps_its_contribution_across_a_restart(world):
    files, node = MemoryFiles(None), world.node_table.get_relay_node(0)
    context = create_context(world, files, node, 0)
    relay = Relay(context, is_provisioned=True)
    file = world.learner.initial_version
    relay.handle_message(
        0,
        m.VersionPart(0, create_first_write(world).record.round.versions[0], len(file), 0, file, 0),
    )
    update = world.learner.merger.encode_change(np.ones(world.learner.value_count, np.float32))
    relay.finish_training(TrainingResult(update, 8, compute_digest(update.payload)))
    files.commit(node, 0, context.take_effects().stores, True)
    restarted = Relay(create_context(world, files, node, SECOND_US), is_provisioned=False)
    assert restarted.upload.header.payload_digest == compute_digest(update.payload)


def test_relay_uploads_nothing_before_it_has_asked_to(world, monkeypatch):
    """A late copy of a grant for an earlier, identical payload can arrive at any time."""
    monkeypatch.setattr(
        GatewaySelector, "_are_uncontended", lambda *_: False
    )  # the link needs grants
    context = create_context(world, MemoryFiles(None), world.node_table.get_relay_node(0), 0)
    relay = Relay(context, is_provisioned=True)
    file = world.learner.initial_version
    relay.handle_message(
        0,
        m.VersionPart(0, create_first_write(world).record.round.versions[0], len(file), 0, file, 0),
    )
    update = world.learner.merger.encode_change(np.ones(world.learner.value_count, np.float32))
    relay.finish_training(TrainingResult(update, 8, compute_digest(update.payload)))
    grant = m.UploadGrant(compute_digest(update.payload), len(update.payload), SECOND_US)
    satellite = world.plan.list_relay_contacts(0, 0)[0].destination
    relay.handle_message(satellite, grant)
    assert context.take_effects().sends == []
    while not context.take_effects().sends:
        context.now_us = context.get_next_timer_us()
        relay.finish_slot()
    relay.handle_message(satellite, grant)
    assert [type(message) for _, message, _ in context.take_effects().sends] == [m.UploadPart]


def test_restarted_relay_adopts_nothing_before_its_nonce_is_answered(world):
    file = world.learner.initial_version
    context = create_context(
        world, MemoryFiles(None), world.node_table.get_relay_node(0), SECOND_US
    )
    relay = Relay(context, is_provisioned=False)
    part = m.VersionPart(
        0, create_first_write(world).record.round.versions[0], len(file), 0, file, 0
    )
    relay.handle_message(0, m.BootReply(0, 0, 0, -1))  # for an earlier incarnation
    relay.handle_message(0, part)
    assert context.effects.training_base is None
    relay.handle_message(0, m.BootReply(0, SECOND_US, 0, -1))
    relay.handle_message(0, part)
    assert context.effects.training_base.file == file


def test_restarted_sensor_accepts_only_a_version_confirmed_since(world):
    sensor = Sensor(world, 0, SECOND_US, TrainingEffects())
    relay = world.mobility.get_attachment(0, SECOND_US)[0]
    for confirmed_us, is_accepted in ((0, False), (SECOND_US, True)):
        invitation = Invitation(
            {0: -1}, StepTag(relay, 0, SECOND_US, 0), b"", confirmed_us, 9 * SECOND_US
        )
        assert sensor.accept_invitation(SECOND_US, invitation) == is_accepted


@pytest.mark.parametrize("has_moved", [False, True])
def test_relay_renews_a_confirmation_only_for_sensors_that_have_stayed(world, has_moved):
    mobility = Mobility(world.scenario, world.relays, world.sensors)
    mobility.has_moved = lambda sensor, after_us, until_us: has_moved and after_us < until_us
    trainer = Trainer(dataclasses.replace(world, mobility=mobility), 0)
    info = create_first_write(world).record.round.versions[0]
    trainer.start_round(5 * SECOND_US, AdoptedVersion(info, b"", SECOND_US))
    ((_, invitation),) = trainer.effects.sends
    assert invitation.confirmed_us == (1 if has_moved else 5) * SECOND_US


def test_two_invitations_in_one_slot_give_two_attachments(world):
    effects = TrainingEffects()
    sensor, relay = Sensor(world, 0, 0, effects), world.mobility.get_attachment(0, 0)[0]
    for invited_us in range(3):
        invitation = Invitation({0: -1}, StepTag(relay, 0, invited_us, 0), b"", 0, 9 * SECOND_US)
        assert sensor.accept_invitation(SECOND_US, invitation)
    assert len({row.attachment for row in effects.history if type(row) is events.StepSent}) == 3


def test_second_payload_of_a_stale_id_keeps_its_reason_after_a_later_base(world):
    first = create_first_write(world)
    ledger = Ledger(first.record.round, first.blobs, world.learner.merger, 0, world.relays)
    ledger.apply_submission(create_submission(world, 1, 0, 1))
    ledger.close_round(0)
    stale, second = (create_submission(world, 0, 0, value) for value in (1, 2))
    ledger.apply_submission(stale)
    outcome = ledger.get_outcome(second.header)
    record = replace(first.record, round=ledger.export_state())
    row = events.ContributionRefused(0, 0, 0, outcome.payload_digest, outcome.reason)
    check_against_history(record, [row])
    ledger.apply_submission(create_submission(world, 0, 1, 3))
    assert ledger.derive_outcome(second.header, None, False) == outcome


@pytest.mark.parametrize("has_copy", [False, True])
def test_every_satellite_is_asked_before_a_manifest_counts_as_lost(world, has_copy):
    first, network = create_first_write(world), RecordingNetwork()
    state = first.record.round
    state = replace(state, versions=(replace(state.versions[0], number=2),))
    context = create_context(world, MemoryFiles(None), 0, 0)
    archive = Archive(32, 1, (Shard((Holder(1, 0, 0),), ()),))
    ledger = Ledger(state, first.blobs, world.learner.merger, 0, world.relays)
    lookup = OutcomeLookup(context, network, ledger, SimpleNamespace(archive=archive))
    header = create_submission(world, 0, 0, 1).header
    assert lookup.find_outcome(6, header) is None
    assert [node for node, _ in network.take_sent()] == [1]
    assert lookup.handle_reply(1, m.ManifestReply(0, 0, (), None))
    assert lookup.find_outcome(6, header) is None
    assert len(network.take_sent()) == world.node_table.satellite_count
    if has_copy:
        merged = Outcome(0, 0, header.payload_digest, 1, None)
        assert lookup.handle_reply(5, m.ManifestReply(0, 0, (1,), merged))
    else:
        context.now_us = world.timing.outcome_timeout_us
    assert lookup.find_outcome(6, header).reason == (None if has_copy else "superseded")


def test_candidate_waits_longer_for_votes_after_each_timeout(world):
    constellation = Constellation(world)
    constellation.run_for(2)
    aggregator, held = constellation.get_aggregator(), []
    delay_us = 5 * world.timing.control_round_trip_us

    def is_blocked(source, destination, body):
        if isinstance(body, m.Vote) and not body.is_pre_vote and source != destination:
            is_new = all(body is not entry[2] for _, entry in held)
            if is_new:
                held.append((constellation.now_us + delay_us, (source, destination, body)))
            return is_new or aggregator in (source, destination)
        return aggregator in (source, destination)

    constellation.is_blocked = is_blocked
    for _ in range(300):
        start_us = constellation.now_us
        constellation.queue += [
            entry for time_us, entry in held if start_us <= time_us < start_us + SECOND_US
        ]
        constellation.run_for(1)
    assert constellation.get_aggregator() != aggregator


def test_restarted_member_counts_in_no_quorum(world):
    record = replace(create_first_write(world).record, members=FIRST_MEMBERS)
    assert not record.has_quorum({Member(0, 0), Member(1, 0), Member(2, 500)})


def test_replica_that_cannot_supply_its_record_asks_for_a_restart(world):
    constellation = Constellation(world)
    constellation.run_for(2)
    context, satellite = constellation.nodes[1]
    digest = satellite._replica.record.round.state_digest
    constellation.files.disks[1][format_blob_key(digest)] = b"corrupt"
    assert satellite._replica.read_blobs([digest]) == {}
    assert [type(row) for row in context.take_effects().observations] == [CorruptionDetected]
