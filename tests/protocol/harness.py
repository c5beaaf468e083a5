"""Small worlds on a ring of satellites, for tests of single roles and of whole jobs."""

import math
from types import SimpleNamespace

from tests.seeded import contact_plans
from tests.seeded.scenarios import COMMON_SETTINGS, TrialSpecification
from tests.seeded.trial import Trial

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.consensus.record import compute_digest
from orbitsplit.protocol.context import NodeContext
from orbitsplit.scenario import apply_overrides, load_scenario
from orbitsplit.units import SECOND_US

WINDOW_S = 120


def create_ring_scenario(
    directory,
    satellite_count=12,
    relay_count=3,
    crosslink_kbit_s=2000,
    end_s=6000,
    overrides=(),
    ground_kbit_s=64,
):
    """Satellite i is over every relay from i * WINDOW_S on, modulo `satellite_count`."""
    rows = contact_plans.format_ring(satellite_count, end_s, crosslink_kbit_s)
    for index, start_s in enumerate(range(0, end_s, WINDOW_S)):
        for relay in range(relay_count):
            names = (f"satellite-{index % satellite_count}", f"relay-{relay}")
            rows += contact_plans.format_contact(*names, start_s, start_s + WINDOW_S, ground_kbit_s)
    contact_plans.write_contact_plan(directory / "plan.csv", rows)
    region = {"name": "r0", "latitude_deg": 0, "longitude_deg": 0, "relay_count": relay_count}
    settings = COMMON_SETTINGS | {
        "fleet.regions": [region],
        "constellation.kind": "contact_plan",
        "constellation.format": "csv",
        "constellation.path": str(directory / "plan.csv"),
        "links.crosslink_kbit_s": crosslink_kbit_s,
        "model.conv_channels": [4, 6],
        "mobility.mobile_fraction": 0,
        "round.duration_s": WINDOW_S,
    }
    return apply_overrides(load_scenario(None, settings), dict(overrides))


def create_ground_scenario(directory, crosslinks="none", overrides=(), end_s=9000):
    """Of six satellites, i is over the relays in window i, and over station n in window i + 1 + 2n."""
    rows = contact_plans.format_ring(6, end_s, 2000) if crosslinks == "ring" else []
    for index, start_s in enumerate(range(0, end_s, WINDOW_S)):
        # Each pair is a satellite's offset, and its peer.
        pairs = [(0, "relay-0"), (0, "relay-1"), (0, "relay-2"), (1, "station-0"), (3, "station-1")]
        if crosslinks == "intermittent" and index % 2:
            pairs.append((0, f"satellite-{(index - 1) % 6}"))
        for offset, peer in pairs:
            names = (f"satellite-{(index - offset) % 6}", peer)
            kbit_s = 64 if peer.startswith("relay") else 2000
            rows += contact_plans.format_contact(*names, start_s, start_s + WINDOW_S, kbit_s)
    settings = {"round.aggregator_site": "ground", "round.max_staleness_versions": "auto"}
    scenario = create_ring_scenario(directory, overrides=settings | dict(overrides))
    contact_plans.write_contact_plan(directory / "plan.csv", rows)
    return scenario


def create_trial(scenario, duration_s, profile="scheduled"):
    specification = TrialSpecification(
        profile, scenario, duration_s, 0, 0, 0, math.inf, True, killable_relay_count=0
    )
    return Trial(scenario.seed, lambda *_: specification)


def run_job(scenario, duration_s, profile="scheduled"):
    """Run until `duration_s`, commit two more versions, drain, and judge every promise."""
    trial = create_trial(scenario, duration_s, profile)
    trial.run()
    return trial


def create_context(world, node, boot_us=0, disk=None, backlog=None):
    disk, backlog = ({} if value is None else value for value in (disk, backlog))
    device = SimpleNamespace(
        read=disk.get,
        has_value=disk.__contains__,
        scrub_index=lambda: None,
        list_keys=lambda: list(disk),
        get_link_backlog=lambda: backlog,
        is_transmitting=lambda node: False,
        is_receiving=lambda node: True,
    )
    return NodeContext(world, node, boot_us, device)


def advance_time(context, seconds):
    """Run the timers of the next `seconds`, each at its own time."""
    end_us = context.now_us + round(seconds * SECOND_US)
    while (timer_us := context.get_next_timer_us()) <= end_us:
        context.now_us = max(context.now_us, timer_us)
        context.run_timers()
    context.now_us = end_us


def create_header(relay, payload, base_version=0):
    return m.ContributionHeader(relay, base_version, compute_digest(payload), len(payload), 8, None)


class RecordingNetwork:
    def __init__(self):
        self._sent = []

    def send(self, destination, body, kind="control"):
        self._sent.append((destination, body))

    def multicast(self, destinations, body, kind="control"):
        self._sent += [(destination, body) for destination in sorted(destinations)]

    def list_slow_satellites(self):
        return ()

    def take_sent(self, message_type=object):
        """Return the destinations and bodies of `message_type` since the last call."""
        sent, self._sent = self._sent, []
        return [entry for entry in sent if isinstance(entry[1], message_type)]
