"""The `[links]`, `[round]` and `[admission]` tables."""

from typing import Annotated, Literal

from msgspec import Meta

from orbitsplit.scenario.sections.base import (
    Arguments,
    Fraction,
    LossFraction,
    PositiveFloat,
    PositiveInteger,
    Section,
)

MIN_KBIT_S = 1e-6  # Transmission times must fit 64-bit microseconds.

LOCAL_KBIT_S = 1e8  # between a satellite and the relay and sensor on board

DEFAULT_SLOT_MS = 500
DEFAULT_MAX_STALENESS = 4


# Of the links without a relay, by the number of their ends on the ground.
ROUTER_TIERS = ("crosslink", "station", "terrestrial")


class Impairment(Section):
    """Loss, duplication and delay of one tier's links. The last matching entry applies."""

    tier: Annotated[
        Literal["sensor", "relay", "crosslink", "station", "terrestrial"],
        Meta(
            description="Sensor-relay, relay-satellite, satellite-satellite or satellite-station links, or those among stations and servers."
        ),
    ] = "relay"
    region: Annotated[
        str | None,
        Meta(description="Only the links of this region's relays. Absent: all links of the tier."),
    ] = None
    loss_fraction: Annotated[
        LossFraction | None, Meta(description="Replaces `links.loss_fraction`.")
    ] = None
    duplicate_fraction: Annotated[
        Fraction | None, Meta(description="Replaces `links.duplicate_fraction`.")
    ] = None
    latency_s: Annotated[float, Meta(ge=0, le=3600, description="Added to every message.")] = 0.0
    late_fraction: Annotated[
        float,
        Meta(
            ge=0,
            le=1,
            description="Fraction of messages that are delayed further, and so reordered.",
        ),
    ] = 0.0
    late_delay_s: Annotated[
        float,
        Meta(ge=0, le=86400, description="A late message's delay is uniform between 0 and this."),
    ] = 30.0


class Links(Section):
    """Rates and reliability. There is no broadcast: every copy is paid for."""

    slot_ms: Annotated[
        Annotated[int, Meta(ge=1, le=10000)] | None,
        Meta(
            description="Messages arrive at multiples of this time. Absent: 500, or [less for long routes](architecture.md#time)."
        ),
    ] = None
    sensor_kbit_s: Annotated[float, Meta(ge=MIN_KBIT_S, description="Each sensor, each way.")] = (
        100.0
    )
    relay_uplink_kbit_s: Annotated[
        float, Meta(ge=MIN_KBIT_S, description="One relay to one satellite.")
    ] = 256.0
    relay_downlink_kbit_s: Annotated[
        float, Meta(ge=MIN_KBIT_S, description="One satellite to one relay.")
    ] = 1000.0
    satellite_uplink_kbit_s: Annotated[
        float, Meta(ge=MIN_KBIT_S, description="Shared by all relays that send to one satellite.")
    ] = 768.0
    satellite_downlink_kbit_s: Annotated[
        float, Meta(ge=MIN_KBIT_S, description="Shared by all relays that one satellite sends to.")
    ] = 2000.0
    crosslink_kbit_s: Annotated[
        float, Meta(ge=MIN_KBIT_S, description="Each crosslink, each way.")
    ] = 10000.0
    crosslink_range_km: Annotated[
        float,
        Meta(gt=0, description="Longest crosslink. The line must also clear the ground by 80 km."),
    ] = 5000.0
    crosslink_topology: Annotated[
        Literal["range", "grid", "intra_plane", "none"],
        Meta(
            description="`range` links all satellites in range; `grid` links fore, aft, one in each adjacent plane and one in another shell; `intra_plane` only fore and aft. `none` needs [ground stations](ground.md)."
        ),
    ] = "range"
    max_crosslink_count: Annotated[
        PositiveInteger | None,
        Meta(
            description="With `range`, the most [simultaneous crosslinks](orbits.md#limited-crosslinks) of one satellite. Absent: no limit."
        ),
    ] = None
    station_uplink_kbit_s: Annotated[
        float, Meta(ge=MIN_KBIT_S, description="One ground station to one satellite.")
    ] = 1000.0
    station_downlink_kbit_s: Annotated[
        float, Meta(ge=MIN_KBIT_S, description="One satellite to one ground station.")
    ] = 10000.0
    rate_factory: Annotated[
        str | None,
        Meta(
            description="Returns the user's [rates by range and elevation](orbits.md#rates-that-follow-the-geometry)."
        ),
    ] = None
    rate_arguments: Arguments = None
    rate_interval_s: Annotated[
        float, Meta(ge=1, le=1800, description="The longest time for which one such rate holds.")
    ] = 30.0
    terrestrial_kbit_s: Annotated[
        float,
        Meta(ge=MIN_KBIT_S, description="Each link between stations and servers, each way."),
    ] = 100000.0
    terrestrial_latency_s: Annotated[
        float, Meta(ge=0, le=60, description="Of each such link, one way.")
    ] = 0.1
    # It starts a job that would be refused, and is off because such jobs miss deadlines. Turn it on
    # to study that regime (journal/slow-links.md).
    allow_insufficient_rate: Annotated[
        bool,
        Meta(
            description="Run although the crosslinks cannot carry a round's state eight times in one pass, to study that regime. Expect violations."
        ),
    ] = False
    # It shows what the orbits cost, and is off because no constellation gives permanent contact.
    # Turn it on for a baseline (journal/switches.md).
    always_connected: Annotated[
        bool, Meta(description="Baseline: every relay always has a gateway, at the same rates.")
    ] = False
    loss_fraction: Annotated[
        float, Meta(ge=0, lt=1, description="Of frames and short messages, on every link.")
    ] = 0.0
    duplicate_fraction: Annotated[
        float, Meta(ge=0, le=1, description="Of messages, on every link.")
    ] = 0.0
    contact_failure_fraction: Annotated[
        float,
        Meta(ge=0, lt=1, description="Planned contacts that never open. The nodes are not told."),
    ] = 0.0
    contact_early_end_fraction: Annotated[
        float,
        Meta(
            ge=0,
            le=1,
            description="Planned contacts that end at a uniformly drawn earlier time. The nodes are not told.",
        ),
    ] = 0.0
    impairments: Annotated[
        tuple[Impairment, ...],
        Meta(description="Loss, duplication, lateness and latency by tier and region."),
    ] = ()

    def get_slot_us(self) -> int:
        """An absent `slot_ms` counts as its longest default. A world's scenario has the chosen one."""
        return (self.slot_ms or DEFAULT_SLOT_MS) * 1000

    def get_max_sensor_loss_fraction(self) -> float:
        fractions = [item.loss_fraction or 0 for item in self.impairments if item.tier == "sensor"]
        return max([self.loss_fraction, *fractions])

    def has_contact_faults(self) -> bool:
        """Return whether a planned contact can fail to open or end early."""
        return bool(self.contact_failure_fraction or self.contact_early_end_fraction)


class Round(Section):
    """When a round commits, and who aggregates it."""

    aggregator_site: Annotated[
        Literal["satellite", "ground"],
        Meta(
            description="With `ground`, five servers aggregate, and the satellites [store and forward](ground.md) to the stations. With `satellite`, they do so only if the [constellation is split](ground.md#split-constellations)."
        ),
    ] = "satellite"
    commit_rule: Annotated[
        Literal["timer", "buffer", "all"],
        Meta(
            description="A version holds what arrives in `duration_s` (`timer`), exactly `buffer_size` contributions (`buffer`), or one from every relay (`all`). The last two commit with fewer when the three-window promise needs it. See [commit rules](learning.md#commit-rules)."
        ),
    ] = "timer"
    # Turning it off gives the synchronous and buffered baselines of the literature, whose rounds can
    # take hours. It is on because one absent relay then stops a job (journal/satellite-clients.md).
    commit_deadline: Annotated[
        bool,
        Meta(
            description="With `false`, a round waits for its commit rule [however long that takes](learning.md#rounds-without-a-deadline). That turns off rules 1 to 3 and 5 of P4, and the verdict says so."
        ),
    ] = True
    buffer_size: Annotated[
        int, Meta(ge=1, description="Contributions in a version, with `buffer`.")
    ] = 10
    commit_factory: Annotated[
        str | None,
        Meta(description="Returns the user's [commit rule](extending.md#commit-rules)."),
    ] = None
    commit_arguments: Arguments = None
    commit_horizon_s: Annotated[
        float,
        Meta(ge=0, le=86400, description="How much of the plan's future that rule is shown."),
    ] = 21600.0
    duration_s: Annotated[
        float,
        Meta(
            gt=0,
            description="With `timer`, a round that holds a contribution closes after this time, or earlier if the three-window promise needs it ([long rounds](learning.md#long-rounds)). If training takes longer than this and most relays are about to finish, it waits for them. It also waits for a [reservation](learning.md#reservations). `plan` and `run` report a shortened duration, and summary.json has it as `round_duration_s`. With every rule, the aggregator's tick is at most a twelfth of it.",
        ),
    ] = 480.0
    max_staleness_versions: Annotated[
        Annotated[int, Meta(ge=0)] | Literal["auto"],
        Meta(
            description="A contribution whose base is more versions behind is refused. With carriers, `auto` derives it [from the plan](ground.md#staleness); otherwise it is the default."
        ),
    ] = DEFAULT_MAX_STALENESS
    step_timeout_s: Annotated[
        PositiveFloat | None,
        Meta(
            description="A relay waits this long for a sensor's reply. Absent: 1.25 times what its slowest sensor needs at its planned rate, and longer while a slow or lossy link still carries the step; a sensor that would delay a commit then takes [fewer steps](data.md#slow-sensors).",
        ),
    ] = None
    # It saves bytes between the carriers, but no merges unless those links are the bottleneck, and a
    # conflict costs a sum's relays a cycle. Turn it on for slow station links or small buffers
    # (journal/partial-sums.md).
    partial_sums: Annotated[
        bool,
        Meta(
            description="Carriers [add payloads](ground.md#partial-sums) of one base version and clip count, and forward only their sum. The same contributions give the same version."
        ),
    ] = False
    handoff: Annotated[
        bool,
        Meta(
            description="`false` is a baseline in which no open round changes aggregator: it commits early, before its aggregator sets, and the successor starts from that version (a rotation). The triggers `handoff_started` and `handoff_arrived` then fire at rotations."
        ),
    ] = True
    successor_factory: Annotated[
        str | None, Meta(description="Returns the user's successor policy.")
    ] = None
    successor_arguments: Arguments = None

    def get_core_tier(self) -> str:
        """Return the tier of the links between the replicas."""
        return "terrestrial" if self.aggregator_site == "ground" else "crosslink"

    def get_max_staleness(self) -> int:
        """`auto` counts as the default. The scenario of a world, and of `verify`, has its value."""
        limit = self.max_staleness_versions
        return DEFAULT_MAX_STALENESS if limit == "auto" else limit

    def get_commit_rule(self) -> str:
        return "commit_factory" if self.commit_factory else self.commit_rule

    def has_timer(self) -> bool:
        return self.get_commit_rule() == "timer"

    def get_contribution_count(self, relay_count: int) -> int | None:
        """Return the number of contributions that closes a round, or None if no count does."""
        return {"buffer": self.buffer_size, "all": relay_count}.get(self.commit_rule)


class Admission(Section):
    """The order in which a gateway serves relays."""

    policy: Annotated[
        Literal["longest_unserved", "first_come"],
        Meta(
            description="`first_come` is a baseline: a race at each pass, without just-in-time training."
        ),
    ] = "longest_unserved"
    factory: Annotated[
        str | None,
        Meta(description="Returns the user's admission policy, which replaces `policy`."),
    ] = None
    arguments: Arguments = None
