"""The `[stop]`, `[record]`, `[runtime]` and `[[faults]]` tables."""

from typing import Annotated, Literal

from msgspec import Meta

from orbitsplit.scenario.sections.base import (
    PositiveFloat,
    PositiveFraction,
    PositiveInteger,
    Section,
)

Trigger = Literal[
    "acknowledged",
    "handoff_started",
    "handoff_arrived",
    "commit_started",
    "version_published",
    "training_started",
]


class Stop(Section):
    """When training ends. Every version is evaluated on the whole test set."""

    target_macro_recall: Annotated[
        float,
        Meta(ge=0, le=1, description="Must hold at two successive versions. 0 means no target."),
    ] = 0.54
    min_class_recall: Annotated[
        float,
        Meta(
            ge=0,
            le=1,
            description="The target also needs this recall of the worst species, averaged over `class_recall_versions`.",
        ),
    ] = 0.0
    class_recall_versions: Annotated[
        int, Meta(ge=1, description="Number of evaluations that `min_class_recall` averages.")
    ] = 3
    max_versions: Annotated[
        int, Meta(ge=1, description="Training stops when this version commits.")
    ] = 100
    max_time_s: Annotated[
        PositiveFloat | None, Meta(description="Training stops at this simulated time.")
    ] = None
    max_commit_gap_s: Annotated[
        float,
        Meta(
            gt=0,
            description="The job fails if no version commits for this long after the last fault has ended.",
        ),
    ] = 21600.0


class Recording(Section):
    """Optional outputs."""

    payloads: Annotated[
        bool,
        Meta(
            description="Save every contribution and each version's strategy state under `payloads/`."
        ),
    ] = False
    tensorboard: Annotated[
        bool,
        Meta(description="Write the metrics under `tensorboard/`. Needs the `tensorboard` extra."),
    ] = False


class Runtime(Section):
    """How the simulator executes. These keys never change a result."""

    cell_lookahead: Annotated[
        bool, Meta(description="A relay and its sensors run ahead of the global clock.")
    ] = True
    shared_memory: Annotated[
        bool,
        Meta(
            description="Tensors cross between one machine's processes in shared memory, not sockets."
        ),
    ] = True
    span_machines: Annotated[
        Literal["auto", "always"],
        Meta(
            description="With `run --cluster`, `auto` gives the whole job to one worker unless it trains enough in each round to gain from several."
        ),
    ] = "auto"
    satellite_placement: Annotated[
        Literal["spread", "compact"],
        Meta(
            description="For a job that spans machines. `compact` puts all satellites on one, whose loss then ends the job."
        ),
    ] = "spread"
    hang_timeout_s: Annotated[
        float,
        Meta(
            gt=0,
            description="Wall time after which a stopped or silent process is killed and restarted.",
        ),
    ] = 60.0
    checkpoint_interval_s: Annotated[
        float,
        Meta(
            gt=0,
            description="Wall time between checkpoints, from which `--resume` continues. A shorter job takes none.",
        ),
    ] = 45.0


class Fault(Section):
    """A fault that is part of the experiment. No node sees this schedule."""

    kind: Annotated[
        Literal["crash", "pause", "partition", "link_outage", "move"],
        Meta(
            description="`partition` cuts the crosslinks between the targets and all other satellites; `link_outage` cuts or slows the targets' satellite links (a sensor's: its relay link); `move` sends sensors to a neighbouring relay."
        ),
    ] = "crash"
    at_s: Annotated[
        float,
        Meta(
            ge=0,
            description="Fires at this time or, with a trigger, at the first such event from then on.",
        ),
    ] = 0.0
    every_s: Annotated[
        PositiveFloat | None, Meta(description="Repeats the fault with this period.")
    ] = None
    trigger: Annotated[Trigger | None, Meta(description="The event that fires the fault.")] = None
    occurrence: Annotated[
        int, Meta(ge=1, description="Fires at the nth trigger event from `at_s` on.")
    ] = 1
    delay_s: Annotated[float, Meta(ge=0, description="Added to the firing time.")] = 0.0
    jitter_s: Annotated[
        float, Meta(ge=0, description="A seeded uniform delay up to this is added too.")
    ] = 0.0
    targets: Annotated[
        tuple[str, ...],
        Meta(
            min_length=1,
            description="A node's name, `aggregator`, `successor`, `replica` (another one, drawn by the seed), `archive` (a holder of one shard), `plane:N`, `region:NAME` (its relays), `sensors:NAME` (a region's sensors), `satellites`, `relays` or `sensors`.",
        ),
    ] = ("aggregator",)
    count: Annotated[
        PositiveInteger | None,
        Meta(description="Only this many of the targets, drawn by the seed."),
    ] = None
    fraction: Annotated[
        PositiveFraction | None,
        Meta(description="Only this fraction of the targets, drawn by the seed."),
    ] = None
    disk: Annotated[
        Literal["intact", "empty", "old"],
        Meta(description="The disk after a crash; `old` is as it was one round earlier."),
    ] = "intact"
    duration_s: Annotated[
        PositiveFloat | None, Meta(description="Absent: the fault never ends.")
    ] = None
    rate_factor: Annotated[
        float, Meta(ge=0, lt=1, description="A `link_outage` multiplies the rates by this.")
    ] = 0.0
