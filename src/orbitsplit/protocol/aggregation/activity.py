"""Which regions may still send a contribution to a round that is overdue and empty.

Its commit may be due as soon as that arrives, so the aggregator prepares for it: it probes its links
often, supplies rising gateways and keeps a quorum near. It does so only for *active* regions.
A region is active until it has had contact for a tick without a sign of work: a fetch, a busy
relay's prefetch or an upload. So one that lost contact during its work stays active in the gap.
"""

from orbitsplit.contacts.plan import RegionPass
from orbitsplit.protocol.context import NodeContext

ACTIVITY_TICK_COUNT = 3  # for which a sign of work counts, beyond a round trip


class RegionActivity:
    def __init__(self, context: NodeContext, inherited: dict[int, int] | None) -> None:
        self._context = context
        # By active region, when its last sign of work expires. None: every region is active.
        self.expiries_us = None if inherited is None else dict(inherited)

    def clear_expiries(self) -> None:
        self.expiries_us = None

    def compute_expiry_us(self) -> int:
        """Return until when a sign of work counts that arrives now."""
        timing = self._context.timing
        return self._context.now_us + ACTIVITY_TICK_COUNT * timing.tick_us + timing.round_trip_us

    def record_work(self, gateway: int) -> None:
        """Activate the regions that `gateway` serves."""
        now_us, tick_us = self._context.now_us, self._context.timing.tick_us
        expiries_us = self._get_expiries_us()
        for item in self._context.environment.plan.list_region_passes(now_us - tick_us, now_us + 1):
            if item.satellite == gateway:
                expiries_us[item.region] = self.compute_expiry_us()

    def has_recent_work(self) -> bool:
        return self._context.now_us <= max((self.expiries_us or {}).values(), default=-1)

    def remove_idle_regions(self) -> None:
        now_us, tick_us = self._context.now_us, self._context.timing.tick_us
        plan, expiries_us = self._context.environment.plan, self._get_expiries_us()
        for item in plan.list_region_passes(now_us - 2 * tick_us, now_us - tick_us):
            if expiries_us.get(item.region, now_us) < now_us:
                self._context.count_branch("region_idle")
                del expiries_us[item.region]

    def list_active_passes(self, end_us: int) -> list[RegionPass]:
        """Return the passes over active regions from now until `end_us`."""
        context, expiries_us = self._context, self.expiries_us
        passes = context.environment.plan.list_region_passes(context.now_us, end_us)
        return [item for item in passes if expiries_us is None or item.region in expiries_us]

    def is_idle_until(self, end_us: int) -> bool:
        return self.expiries_us is not None and not self.list_active_passes(end_us)

    def _get_expiries_us(self) -> dict[int, int]:
        if self.expiries_us is None:
            region_count = len(self._context.environment.relays.region_names)
            self.expiries_us = dict.fromkeys(range(region_count), 0)
        return self.expiries_us
