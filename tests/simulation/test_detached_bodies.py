"""Large packet bodies bypass the forwarding processes without changing a result."""

import msgspec
import pytest

import orbitsplit
from orbitsplit.backends.detached_bodies import MIN_DETACHED_BYTES, DetachedBodies
from orbitsplit.backends.frames import EnvelopeBatch
from orbitsplit.protocol.messages import BlobPart, Branch, Packet
from orbitsplit.simulation.control import Delivery
from orbitsplit.simulation.placement import place_nodes
from orbitsplit.simulation.world import build_world

BODY = BlobPart(b"digest", 0, 1, bytes(MIN_DETACHED_BYTES))
CRASH = 'faults=[{trigger="acknowledged", occurrence=2, targets=["aggregator"], duration_s=5}]'
# Several packets then reach their destination twice, between checkpoints that drop bodies.
CONTACT_FAULTS = [
    "links.contact_failure_fraction=0.2",
    "links.contact_early_end_fraction=0.1",
    "runtime.checkpoint_interval_s=0.2",
]


class Hosts:
    """Five hosts, of which host `i` has satellite `i`. Frames stay in `sent` until delivered."""

    def __init__(self, path, overrides=(), process_limit=5):
        self.world = build_world(orbitsplit.load_scenario(path, overrides))
        self.sent, self.accepted = [], []
        self.bodies = [
            DetachedBodies(
                self.world,
                place_nodes(self.world, process_limit),
                index,
                self,
                self.accepted.append,
            )
            for index in range(5)
        ]

    def send_frame(self, host, frame):
        self.sent.append((host, frame))

    def send_packet(self, created_us=0):
        """Send `BODY` on the first hop of the route 0, 1, 2. Return the frames that leave."""
        route = Branch(1, False, (Branch(2, True, ()),))
        packet = Packet(0, BODY, "record", MIN_DETACHED_BYTES, route, (), 0)
        batch = EnvelopeBatch(7, [Delivery(0, 0, created_us, 1, 1, 0, packet)])
        self.bodies[0].detach_body(batch.envelopes[0], packet, 1)
        self.sent[:] = [(1, batch)]
        self.bodies[0].flush_bodies()
        return list(self.sent)

    def deliver_packet(self, batch, **changes):
        packet = batch.envelopes[0].message
        last_hop = msgspec.structs.replace(packet, branch=packet.branch.children[0], **changes)
        self.bodies[2].receive_batch(EnvelopeBatch(8, [Delivery(0, 1, 0, 1, 2, 1, last_hop)]))


@pytest.fixture
def scenario_path(repository_directory):
    return repository_directory / "tests/scenarios/tiny.toml"


@pytest.mark.parametrize(("overrides", "process_limit"), [([CRASH], 5), ([], 1000)])
def test_batch_waits_for_its_body(scenario_path, overrides, process_limit):
    hosts = Hosts(scenario_path, overrides, process_limit)
    (_, batch), (host, body) = hosts.send_packet()
    assert isinstance(batch.envelopes[0].message.body, bytes)
    assert host == 2
    hosts.deliver_packet(batch)
    assert hosts.accepted == []
    hosts.bodies[2].receive_body(body)
    assert hosts.accepted[0].envelopes[0].message.body == BODY


def test_packet_is_lost_if_its_body_died_with_a_process(scenario_path):
    hosts = Hosts(scenario_path)
    hosts.deliver_packet(hosts.send_packet(created_us=500)[0][1])
    hosts.bodies[2].void_bodies(499)
    assert hosts.accepted == []
    hosts.bodies[2].void_bodies(500)
    assert hosts.accepted == [EnvelopeBatch(8, [])]


def test_body_outlasts_any_delay_of_its_packet(scenario_path):
    hosts = Hosts(scenario_path)
    (_, batch), (_, body) = hosts.send_packet()
    hosts.bodies[2].receive_body(body)
    hosts.bodies[2].receive_body(hosts.send_packet(100 * hosts.world.timing.round_us)[1][1])
    hosts.deliver_packet(batch)
    assert hosts.accepted[0].envelopes[0].message.body == BODY


@pytest.mark.parametrize("step", [1, -1])
def test_both_copies_around_a_silent_link_get_the_body(scenario_path, step):
    hosts = Hosts(scenario_path, {"links.contact_failure_fraction": 0.1})
    (_, batch), (_, body) = hosts.send_packet()
    hosts.bodies[2].receive_body(body)
    for changes in [{"is_redundant": True}, {"failed_links": ((1, 2),)}][::step]:
        hosts.deliver_packet(batch, **changes)
    assert [batch.envelopes[0].message.body for batch in hosts.accepted] == [BODY, BODY]


def test_only_the_bodies_of_packets_in_transit_are_retained(scenario_path):
    hosts = Hosts(scenario_path)
    times_us = [0, 1, 100 * hosts.world.timing.round_us, 100 * hosts.world.timing.round_us + 1]
    frames = [hosts.send_packet(time_us)[1][1] for time_us in times_us]
    receiver, keys = hosts.bodies[2], [frame.key for frame in frames]
    for frame in frames:  # The first two are spilled.
        receiver.receive_body(frame)
    spill_file = receiver._spill_file
    receiver.retain_bodies({keys[1], keys[2]})
    assert list(map(receiver.find_body, keys)) == [None, BODY, BODY, None]
    assert spill_file.closed  # One body in transit must not keep the lost ones on the disk.
    receiver.retain_bodies(set())
    assert list(map(receiver.find_body, keys)) == [None] * 4


@pytest.mark.parametrize(
    ("overrides", "process_limit"),
    [
        ({"links.duplicate_fraction": 0.1}, 5),
        ([CRASH], 1000),
    ],
)
def test_body_stays_attached_if_it_could_be_duplicated_or_killed(
    scenario_path, overrides, process_limit
):
    [(_, batch)] = Hosts(scenario_path, overrides, process_limit).send_packet()
    assert batch.envelopes[0].message.body == BODY


@pytest.mark.parametrize(
    ("faults", "process_limit"), [([CRASH], 12), ([], 1000), (CONTACT_FAULTS, 1000)]
)
def test_digest_does_not_depend_on_detached_bodies(scenario_path, tmp_path, faults, process_limit):
    overrides = ["model.hidden_units=[96]", "links.loss_fraction=0.05", *faults]
    runs = [
        orbitsplit.run_job(
            scenario_path,
            tmp_path / str(count),
            overrides=overrides,
            process_limit=count,
            report=False,
        )
        for count in (1, process_limit)
    ]
    assert runs[0].info["update_byte_count"] > MIN_DETACHED_BYTES
    assert runs[0].summary["final_digest"] == runs[1].summary["final_digest"]
    assert runs[1].verdict.passed
