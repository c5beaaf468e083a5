"""The `[stop]`, `[record]`, `[runtime]` and `[[faults]]` tables."""

import re
from contextlib import AbstractContextManager
from typing import Annotated, Literal

from msgspec import Meta

from orbitsplit.records.files import LAST_RULE_FORMAT
from orbitsplit.scenario.sections.base import (
    PositiveFloat,
    PositiveFraction,
    PositiveInteger,
    Section,
)
from orbitsplit.tables.reader_rules import ReaderRules, use_reader_rules

Trigger = Literal[
    "acknowledged",
    "handoff_started",
    "handoff_arrived",
    "commit_started",
    "version_published",
    "training_started",
]

_CLASS_METRICS = "(recall|average_precision|auroc)"
_METRIC_NAME = re.compile(
    rf"(local_)?accuracy|local_macro_recall|macro_{_CLASS_METRICS}|{_CLASS_METRICS}_(0|[1-9][0-9]{{0,8}})"
)


class Stop(Section):
    """When training ends. The target is judged on the validation split, or without one on the test split."""

    target_macro_recall: Annotated[
        float,
        Meta(ge=0, le=1, description="Must hold at two successive versions. 0 means no target."),
    ] = 0.54
    target_metric: Annotated[
        str | None,
        Meta(
            description="With `target_value`, it replaces `target_macro_recall`: `accuracy`, `macro_recall`, `macro_average_precision`, `macro_auroc`, or one class's column of `metrics.csv`, such as `auroc_3`. Also [`local_macro_recall` and `local_accuracy`](regions.md#metrics)."
        ),
    ] = None
    target_value: Annotated[
        Annotated[float, Meta(ge=0, le=1)] | None,
        Meta(
            description="`target_metric` must reach it at two successive versions. 0 means no target."
        ),
    ] = None
    min_class_recall: Annotated[
        float,
        Meta(
            ge=0,
            le=1,
            description="The target also needs this recall of the worst species, averaged over `class_recall_versions`.",
        ),
    ] = 0.0
    class_recall_versions: Annotated[
        int,
        Meta(
            ge=1,
            description="Number of trained versions that `min_class_recall` averages. No earlier version meets that floor.",
        ),
    ] = 3
    exempt_classes: Annotated[
        tuple[str, ...], Meta(description="Names of the classes that `min_class_recall` ignores.")
    ] = ()
    plateau_versions: Annotated[
        PositiveInteger | None,
        Meta(
            description="Training stops once this many successive versions have not improved `plateau_metric`. Absent: no such stop."
        ),
    ] = None
    plateau_metric: Annotated[
        str | None,
        Meta(description="`loss`, or any `target_metric`. Absent: `macro_recall`."),
    ] = None
    plateau_min_improvement: Annotated[
        Annotated[float, Meta(ge=0)] | None,
        Meta(
            description="A version improves if it beats the last improving one by more than this. Absent: 0."
        ),
    ] = None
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
            description="The job fails if no version commits for this long after the last fault has ended. With duty cycles, time in which no relay has a usable sensor does not count, up to three of the longest period. The default, or any higher value, is raised to two rounds if those are longer, and to a day in a [split constellation](ground.md#split-constellations). The drain gets one round more.",
        ),
    ] = 21600.0

    def __post_init__(self) -> None:
        if (self.target_metric is None) != (self.target_value is None):
            raise ValueError("target_metric and target_value must be set together")
        for key, other_names in (("target_metric", ()), ("plateau_metric", ("loss",))):
            name = getattr(self, key)
            if name not in (None, *other_names) and not _METRIC_NAME.fullmatch(name):
                raise ValueError(
                    f"{key} = {name!r} must be {', '.join([*other_names, 'accuracy'])}, "
                    "macro_recall, macro_average_precision, macro_auroc, or one class's metric, "
                    "such as auroc_3; or local_macro_recall or local_accuracy"
                )

    def get_target(self) -> tuple[str, float]:
        """Return a column of `metrics.csv` and its target, which is 0 if there is none."""
        if self.target_metric is None:
            return "macro_recall", self.target_macro_recall
        return self.target_metric, self.target_value or 0.0

    def has_target(self) -> bool:
        return self.get_target()[1] > 0


class Recording(Section):
    """Optional outputs."""

    # It lets a checker recompute every version from its payloads, and is off because it stores
    # one model for each contribution. Turn it on for an audit (journal/switches.md).
    payloads: Annotated[
        bool,
        Meta(
            description="Save every contribution and each version's strategy state under `payloads/`."
        ),
    ] = False
    # It gives live curves, and is off because it needs an extra. Turn it on to watch a long job
    # (journal/switches.md).
    tensorboard: Annotated[
        bool,
        Meta(description="Write the metrics under `tensorboard/`. Needs the `tensorboard` extra."),
    ] = False


class Runtime(Section):
    """How the simulator executes. Apart from `instruction_set` and the two formats, these keys change no result, unless a node's process is lost or a cluster's machines differ."""

    cell_lookahead: Annotated[
        bool, Meta(description="A relay and its sensors run ahead of the global clock.")
    ] = True
    shared_memory: Annotated[
        bool,
        Meta(
            description="Tensors cross between one machine's processes in shared memory, not pipes."
        ),
    ] = True
    strict_inputs: Annotated[
        bool,
        Meta(
            description="Refuse inputs that are [usable but probably a mistake](earlier-formats.md#checks-of-inputs), such as a misspelt optional column."
        ),
    ] = True
    reader_format: Annotated[
        int,
        Meta(
            ge=4,
            le=LAST_RULE_FORMAT,
            description="The format whose rules read the input files. A stored job [keeps its own](earlier-formats.md#checks-of-inputs), so do not set it.",
        ),
    ] = LAST_RULE_FORMAT
    learning_format: Annotated[
        int,
        Meta(
            ge=5,
            le=LAST_RULE_FORMAT,
            description="The format whose rules freeze buffers, compare classes and choose the columns of `[stop]`. A stored job [keeps its own](earlier-formats.md#rules-of-learning), so do not set it.",
        ),
    ] = LAST_RULE_FORMAT
    span_machines: Annotated[
        Literal["auto", "always"],
        Meta(
            description="With `run --cluster`, `auto` starts the job on one worker, and the others join it. `always` waits for all of them, and keeps the job's clock and records on the launcher's machine."
        ),
    ] = "auto"
    satellite_placement: Annotated[
        Literal["spread", "compact"],
        Meta(
            description="With `run --cluster`, `compact` keeps all nodes on one machine, and the others only train. `spread` divides the nodes among the machines, so that a lost machine is a fault of the fleet."
        ),
    ] = "compact"
    instruction_set: Annotated[
        Literal["auto", "avx512", "avx2", "portable"],
        Meta(
            description="The CPU instructions that compute the models, which changes their rounding. `auto` is the set of the stored results, or else the launcher's widest. For a mixed cluster, choose that of its oldest machine."
        ),
    ] = "auto"
    hang_timeout_s: Annotated[
        float,
        Meta(
            gt=0,
            description="Wall time after which a stopped or silent process is killed and restarted.",
        ),
    ] = 60.0
    cluster_timeout_s: Annotated[
        float,
        Meta(
            gt=0,
            description="Wall time for which a command waits while `--cluster` or `--store` has no worker, or while it cannot reach its scheduler, its store or the output directory of `--join`.",
        ),
    ] = 86400.0
    lease_timeout_s: Annotated[
        float,
        Meta(
            gt=0,
            description="With `--join` or `--store`, wall time without a worker's heartbeat after which the others take its jobs.",
        ),
    ] = 120.0
    checkpoint_interval_s: Annotated[
        float,
        Meta(
            gt=0,
            description="Longest wall time between checkpoints, from which `--resume` continues. A job that ends within seven eighths of it takes none.",
        ),
    ] = 45.0
    cohort_size: Annotated[
        PositiveInteger | Literal["auto"],
        Meta(
            description="The most jobs of a sweep that share one execution of the protocol, as a [cohort](commands.md#cohorts). `auto` takes up to 8, but leaves no core idle for that. 1 turns cohorts off."
        ),
    ] = "auto"

    def get_reader_rules(self) -> ReaderRules:
        return ReaderRules(self.strict_inputs, self.reader_format, self.learning_format)

    def use_reader_rules(self) -> AbstractContextManager[None]:
        return use_reader_rules(self.get_reader_rules())


class Fault(Section):
    """A fault that is part of the experiment. No node sees this schedule."""

    kind: Annotated[
        Literal[
            "crash", "pause", "partition", "link_outage", "move", "corrupt_update", "label_flip"
        ],
        Meta(
            description="`partition` cuts the crosslinks between the targets and all other satellites, stations and servers; `link_outage` cuts or slows the targets' satellite links (a sensor's: its relay link); `move` sends sensors to a neighbouring relay. `corrupt_update` and `label_flip` change the rounds that begin while they last ([robustness.md](robustness.md))."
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
    delay_s: Annotated[
        float,
        Meta(
            ge=0,
            description="Added to the firing time. A role in `targets` is that at the delayed time or, with a `trigger`, at its event.",
        ),
    ] = 0.0
    jitter_s: Annotated[
        float, Meta(ge=0, description="A seeded uniform delay up to this is added too.")
    ] = 0.0
    targets: Annotated[
        tuple[str, ...],
        Meta(
            min_length=1,
            description="A node's name, `aggregator`, `successor`, `replica` (another one, drawn by the seed), `archive` (a holder of one shard), `plane:N`, `region:NAME` (its relays), `sensors:NAME` (a region's sensors), `satellites`, `stations`, `servers`, `relays` or `sensors`.",
        ),
    ] = ("aggregator",)
    count: Annotated[
        PositiveInteger | None,
        Meta(description="Only this many of the targets, drawn by the seed."),
    ] = None
    fraction: Annotated[
        PositiveFraction | None,
        Meta(description="Only this fraction of the targets, rounded up, drawn by the seed."),
    ] = None
    disk: Annotated[
        Literal["intact", "empty", "old"],
        Meta(description="The disk after a crash; `old` is as it was one round earlier."),
    ] = "intact"
    duration_s: Annotated[
        PositiveFloat | None,
        Meta(
            description="Absent: the fault never ends, but an empty server replaces a crashed one after one pass window. A `move` has none."
        ),
    ] = None
    rate_factor: Annotated[
        float, Meta(ge=0, lt=1, description="A `link_outage` multiplies the rates by this.")
    ] = 0.0
    scale: Annotated[
        Annotated[float, Meta(ge=-1e30, le=1e30)] | None,
        Meta(description="A `corrupt_update` multiplies its relays' changes by this."),
    ] = None
