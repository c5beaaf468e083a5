"""The loss, duplication and delay of a link's messages, as the scenario configures them."""

import random
from dataclasses import dataclass

from orbitsplit.scenario.sections.network import Impairment, Links
from orbitsplit.simulation.world import World
from orbitsplit.tables.names import normalize_name
from orbitsplit.units import to_microseconds


@dataclass(frozen=True, slots=True)
class LinkQuality:
    loss_fraction: float
    duplicate_fraction: float
    latency_us: int
    late_fraction: float
    late_delay_us: int

    def draw_loss(self, generator: random.Random) -> bool:
        return bool(self.loss_fraction) and generator.random() < self.loss_fraction

    def draw_delays_us(self, generator: random.Random) -> list[int]:
        """Return the delay of each copy of a message that is not lost."""
        if not (self.duplicate_fraction or self.late_fraction):
            return [self.latency_us]
        is_duplicated = self.duplicate_fraction and generator.random() < self.duplicate_fraction
        delays_us = [self.latency_us] * (2 if is_duplicated else 1)
        for index in range(len(delays_us) if self.late_fraction else 0):
            if generator.random() < self.late_fraction:
                delays_us[index] += generator.randint(0, self.late_delay_us)
        return delays_us


PERFECT_QUALITY = LinkQuality(0.0, 0.0, 0, 0.0, 0)


def get_link_quality(links: Links, tier: str, region: str | None = None) -> LinkQuality:
    matches = [
        entry
        for entry in links.impairments
        if entry.tier == tier
        and (entry.region is None or normalize_name(entry.region) == normalize_name(region or ""))
    ]
    entry = matches[-1] if matches else Impairment()
    return LinkQuality(
        links.loss_fraction if entry.loss_fraction is None else entry.loss_fraction,
        links.duplicate_fraction if entry.duplicate_fraction is None else entry.duplicate_fraction,
        to_microseconds(entry.latency_s),
        entry.late_fraction,
        to_microseconds(entry.late_delay_s) if entry.late_fraction else 0,
    )


def get_sensor_link_quality(world: World, relay: int) -> LinkQuality:
    region = world.relays.region_names[int(world.relays.region_index[relay])]
    return get_link_quality(world.scenario.links, "sensor", region)
