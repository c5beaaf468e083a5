"""The grid and the bundle size of a job's carrier routes."""

from orbitsplit.contacts.carrier_routes import CarrierRoutes, Load, measure_contact_duration_us
from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.errors import InfeasibleError
from orbitsplit.learning.learner import Learner
from orbitsplit.protocol.timing import Timing, get_max_latency_us
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.network import ROUTER_TIERS

STEPS_PER_PASS_WINDOW = 48
MIN_STEPS_PER_CONTACT = 4  # A route skips a contact that ends before its first step and a hop.
MIN_BUNDLE_BYTE_COUNT = 256


def build_carrier_routes(
    scenario: Scenario, plan: ContactPlan, timing: Timing, learner: Learner
) -> CarrierRoutes | None:
    """A step is a multiple of the poll, so that the nodes' events share slots."""
    if not plan.node_table.has_carriers:
        return None
    payload_byte_count = learner.max_update_byte_count
    if scenario.constellation.buffer_bytes < payload_byte_count:
        raise InfeasibleError(
            f"constellation.buffer_bytes = {scenario.constellation.buffer_bytes} cannot hold one "
            f"payload of {payload_byte_count:,} bytes"
        )
    window_us, contact_us = timing.pass_window_us, measure_contact_duration_us(plan)
    step_us = min(window_us // STEPS_PER_PASS_WINDOW, contact_us // MIN_STEPS_PER_CONTACT)
    poll_count = max(step_us // timing.poll_us, 1)
    # The slowest link carries a bundle in this time, so a larger payload can span its contacts.
    bundle_us = min(window_us / 16, contact_us / 2)
    kbit_s = plan.find_slowest_carrier_kbit_s(scenario.links)
    bundle_byte_count = max(int(kbit_s * bundle_us / 8000), MIN_BUNDLE_BYTE_COUNT)
    return CarrierRoutes(
        plan,
        poll_count * timing.poll_us,
        timing.slot_us + get_max_latency_us(scenario, *ROUTER_TIERS),
        {
            "up": min(payload_byte_count, bundle_byte_count),
            "down": min(learner.version_byte_count, bundle_byte_count),
        },
        Load(
            (plan.node_table.relay_count - 1) * payload_byte_count,
            plan.has_crosslinks(scenario.links),
        ),
    )
