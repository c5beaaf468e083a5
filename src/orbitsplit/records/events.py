"""The rows of a run's append-only logs.

Times are simulated microseconds. `relay`, `sensor` and `satellite` fields count from 0 within
their tier. A `node` number counts satellites first, then relays, then sensors. Digests are raw
SHA-256 bytes. The integer tags and the field order are the stored format.
"""

from collections.abc import Iterator

import msgspec

BATTERIES_DEPLETED = "batteries_depleted"  # the reason to stop once no sensor can train
NORM_LIMIT = "norm_limit"
DEFECTS = ("non_finite", "out_of_range", NORM_LIMIT)  # the refusal reasons that mean divergence
TRAINING_FAULT_KINDS = ("corrupt_update", "label_flip")


class Row(msgspec.Struct, array_like=True, gc=False):
    time_us: int


class RelayRow(Row):
    """A row of a relay's own history."""

    relay: int


class RelayAdopted(RelayRow, tag=1):
    version: int
    digest: bytes


class ContributionRow(RelayRow):
    base_version: int
    payload_digest: bytes


class ContributionSent(ContributionRow, tag=2):
    """The first request that names the contribution, in each incarnation of the relay."""

    clip_count: int
    satellite: int
    checksums: tuple[int, ...]
    byte_count: int = 0  # of the payload; 0 before format 3
    attempt: int = 0  # the relay's earlier results on this base that were refused for a defect


class NormMeasured(ContributionRow, tag=73):
    """With `strategy.max_update_norm`, it accompanies each `ContributionSent`."""

    norm: float


class UploadSent(ContributionRow, tag=3):
    satellite: int
    offset: int
    byte_count: int
    is_last_part: bool


class ContributionAcknowledged(ContributionRow, tag=4):
    version: int


class ContributionRefused(ContributionRow, tag=5):
    """`reason` is stale, duplicate, wrong_shape, zero_weight or one of DEFECTS."""

    reason: str


class ContributionLost(ContributionRow, tag=6):
    reason: str


class ContributionSuperseded(ContributionRow, tag=7):
    reason: str


class TrainingStarted(RelayRow, tag=8):
    base_version: int
    sensor_count: int


class TrainingFinished(RelayRow, tag=9):
    base_version: int
    clip_count: int
    sent_byte_count: int  # to sensors
    received_byte_count: int  # from sensors


class GradientsSent(RelayRow, tag=10):
    """One step at the relay: the activation messages that it used, by sensor and attachment."""

    base_version: int
    step: int
    sensors: list[int]
    attachments: list[int]


class GradientsScheduled(RelayRow, tag=11):
    """At each of `steps_us`, the relay sends a gradient to those of `sensors` that accept.

    In format 4, a second row without `sensors` withdraws it.
    `scheduled_rounds.py` resolves this row and `ScheduleAccepted`, so no reader sees them.
    """

    base_version: int
    steps_us: list[int]
    sensors: list[int]
    step_counts: list[int] = []  # of each sensor; empty if all take every step
    first_step: int = 0  # A fault's horizon divides a round into several schedules.


class BatteriesReported(RelayRow, tag=12):
    """The remaining fraction of each sensor's charge. It is 0 for one that is depleted for good."""

    sensors: list[int]
    levels: list[float]


class TrainingComputed(RelayRow, tag=13, omit_defaults=True):
    """The worker's result, as the relay's driver received it. No node reads this row.

    For `busy_us`, a link carried one of the training's messages or a sensor computed. Format 4 has an
    upper bound of that. A training that had transfers but no result has an empty digest.
    """

    base_version: int
    payload_digest: bytes
    byte_count: int
    busy_us: int
    # Of the result, by sensor type if the job has types. Format 4 has an integer that nothing reads.
    type_clip_counts: list[int] | int = 0


class TrainingExtended(RelayRow, tag=14):
    """Only format 4 has this row, and nothing reads it."""

    base_version: int


class StepDelayed(RelayRow, tag=15):
    """Until `end_us`, lost frames beyond the mean or late messages held up every sensor of a step.

    The link model writes this row, not the relay.
    """

    base_version: int
    end_us: int


class ScheduleAccepted(Row, tag=27):
    """In one frame with the steps of `sensors`. `time_us` is that of the `GradientsScheduled`."""

    relay: int
    sensors: list[int]
    attachments: list[int]


class SensorRow(Row):
    """A row of a sensor's own history."""

    sensor: int


class SensorAdopted(SensorRow, tag=20):
    version: int
    digest: bytes


class SensorMoved(SensorRow, tag=21):
    relay: int
    attachment: int


class BatteryDepleted(SensorRow, tag=28):
    """The sensor cannot pay for another round, and joins none from now on."""


class ClipsHeld(SensorRow, tag=32):
    """If clips arrive over time: those on which the sensor trains in the round that it joins.

    They are its own entries of `ARRIVALS_FILE` from `first_arrival` on, counted from 0.
    """

    base_version: int
    first_arrival: int
    clip_count: int


class FrontReturned(SensorRow, tag=33):
    """The sensor sends its layers. It is logged only for a straggler, and with `has_varying_steps`."""

    base_version: int


class FramesRepeated(SensorRow, tag=29):
    """The link's repeats of the message that the sensor has just accepted, and of its reply."""

    received_byte_count: int
    sent_byte_count: int


class ActivationsUnsent(SensorRow, tag=31):
    """The step that began at `time_us` ended while it was computed, so nothing was transmitted."""

    base_version: int
    repeated_byte_count: int  # the `sent_byte_count` of its `FramesRepeated`


class StepRow(SensorRow):
    relay: int
    attachment: int
    base_version: int
    step: int


class StepSent(StepRow, tag=22):
    pass


class StepApplied(StepRow, tag=23):
    """The fields are those tagged on the gradient."""


class StepRefused(StepRow, tag=24):
    """The relay refused the activations."""

    reason: str


class StepAbandoned(StepRow, tag=25):
    """`reason` is moved, timeout, replaced, asleep, crash or job_ended."""

    reason: str


class GradientRefused(StepRow, tag=26):
    """The sensor refused a gradient with these tags. This is not the outcome of a step."""

    reason: str


class PackedSteps(Row, tag=39):
    """The last row of a frame, in place of its steps. `step_columns.py` restores them for readers.

    `codes` has the type of each row of the frame, or 0 for one that is stored as it is. The first
    column has by how many `unit_us` each step precedes the next, or else `time_us`, which is the latest.
    The others have each type's further fields. A value is its column's minimum plus a little-endian excess of the column's width.
    """

    unit_us: int
    codes: bytes
    minima: list[int]
    widths: bytes
    excesses: bytes  # column by column


class ReaderAdopted(Row, tag=30):
    """The reader that writes `versions/` received a version."""

    version: int
    digest: bytes
    training_loss: float | None = None  # of the version's contributions; None before format 5


class Transmission(Row, tag=40):
    """Bytes on a link to, from or between satellites, at a constant rate from `time_us` on.

    `kind` is control, handoff, rotation, record, version, upload or archive. A message that is
    preempted or changes rate has several rows.
    """

    end_us: int
    source_node: int
    destination_node: int
    byte_count: float
    kind: str


class DiskChanged(Row, tag=41):
    """A satellite's disk committed a transaction that stored or deleted these blobs."""

    satellite: int
    stored_digests: list[bytes]
    deleted_digests: list[bytes]


class DiskListed(Row, tag=42):
    """Every intact blob on the disk of a satellite that boots after time 0."""

    satellite: int
    digests: list[bytes]


class BufferChanged(Row, tag=48):
    """The payload bytes on a carrier's disk, after a transaction or at a boot."""

    satellite: int  # or a station
    byte_count: int


class TransmissionLost(Row, tag=45):
    """A link of a relay or a carrier lost a message or a chunk, which took until `end_us`."""

    end_us: int
    source_node: int
    destination_node: int
    kind: str  # as in `Transmission`


class ContactFailed(Row, tag=49):
    """With carriers, a node first used a planned contact that is closed from `start_us` to `end_us`."""

    start_us: int
    end_us: int
    source_node: int
    destination_node: int
    kbit_s: float


class SensorAvailability(Row, tag=46):
    """The trainings that the sensors' true state from `time_us` to `end_us` permitted.

    The lists are columns, sorted by relay. A training that the relay had begun in the
    half-open range of offsets from `time_us` would have taken `trainings_us`, with its fastest
    usable sensor. A row depends on no other.
    """

    end_us: int
    relays: list[int]
    start_offsets_us: list[int]
    end_offsets_us: list[int]
    trainings_us: list[int]

    def iterate_periods(self) -> Iterator[tuple[int, int, int, int]]:
        """Yield the relay, the start and the end of each range, and its training's duration."""
        columns = (self.relays, self.start_offsets_us, self.end_offsets_us, self.trainings_us)
        for relay, start_us, end_us, training_us in zip(*columns, strict=True):
            yield relay, self.time_us + start_us, self.time_us + end_us, training_us


class HandoffStarted(Row, tag=50):
    satellite: int
    successor: int
    pass_end_us: int  # the end of the aggregator's pass over its anchor region
    contribution_count: int  # in the open round
    mechanism: str = "handoff"  # or rotation, with `round.handoff = false`


class HandoffArrived(Row, tag=51):
    satellite: int
    predecessor: int
    mechanism: str = "handoff"


class TermStarted(Row, tag=52):
    """The first quorum write of a term. `cause` is start, handoff, rotation or takeover."""

    satellite: int
    cause: str
    anchor_region: int  # -1: the satellite is over no region
    pass_end_us: int


class ReplicasChanged(Row, tag=53):
    satellites: list[int]


class VotersChanged(Row, tag=54):
    """From now on, a write can need a quorum of each set. From format 6 on.

    A voter is a satellite and its incarnation, which is its boot time in milliseconds. A change of
    the replicas adds its set when its first write begins, and drops the former when it is complete.
    """

    term: tuple[int, ...]
    voter_sets: list[list[tuple[int, int]]]


class ContactFaultDrawn(ContactFailed, tag=55):
    """A closed part of a planned uplink or crosslink, whether or not it is used. From format 6 on."""


class FaultFired(Row, tag=60):
    """`fault_index` is the position in `[[faults]]`, or -1 for an unplanned fault."""

    fault_index: int
    kind: str
    nodes: list[int]
    disk: str
    end_us: int  # NEVER_US: the fault does not end
    rate_factor: float


class TrainingFaultFired(FaultFired, tag=72):
    """One of TRAINING_FAULT_KINDS. Its nodes keep running, so it excuses no missed promise."""

    scale: float  # of a relay's change


class ColdStarted(Row, tag=61):
    reason: str


class TrainingStopped(Row, tag=62):
    reason: str


class SensorsDepleted(Row, tag=64):
    """A relay has learned that these sensors' batteries are depleted."""

    sensors: list[int]


class SensorsDischarged(SensorsDepleted, tag=70):
    """With idle drain or solar charge: by their last reports, these sensors cannot pay for a round."""


class SensorsRecharged(Row, tag=71):
    """These discharged sensors can pay for a round again."""

    sensors: list[int]


class LogsInterrupted(Row, tag=63):
    """The job resumes at `time_us`. Its rows from `synced_us` until then had not been synced."""

    synced_us: int
    has_rebooted: bool  # or a log shows in another way that written rows were lost
    log_name: str = ""  # If set, that log alone has lost synced rows, from `synced_us` on.
