"""The `[model]`, `[training]` and `[strategy]` tables."""

import math
from collections.abc import Sequence
from typing import Annotated, Any, Literal

from msgspec import Meta, structs

from orbitsplit.errors import InputError
from orbitsplit.scenario.sections.base import (
    Arguments,
    PositiveFloat,
    PositiveFraction,
    PositiveInteger,
    Section,
)

LayerWidth = Annotated[int, Meta(ge=1, le=65536)]
DecayRate = Annotated[float, Meta(ge=0, lt=1)]

MAX_STEP_S = 1e6
MAX_STEP_COUNT = 1_000_000  # of a round

BASE_FIXED_POINT_BITS = 20
MAX_FIXED_POINT_BITS = 100
NORMALIZING_OPTIMIZERS = ("adaptive", "fedmuon")


class WeightsOrigin(Section):
    """What the [initial weights](learning.md#initial-weights) were trained on. A version's run supplies each absent key."""

    class_names: Annotated[
        tuple[str, ...] | None,
        Meta(description="The class of each output. `[]`: the job gets a new output layer."),
    ] = None
    standardize: Annotated[bool | None, Meta(description="Their `data.standardize`.")] = None
    mean: Annotated[float | None, Meta(description="Of the stored training values.")] = None
    standard_deviation: Annotated[PositiveFloat | None, Meta(description="Of the same.")] = None
    spectrogram: Annotated[
        dict[str, float] | None, Meta(description="The settings of `import-audio`.")
    ] = None
    sha256: Annotated[
        str | None,
        Meta(description="Of the weights' file. With another file, the table is ignored."),
    ] = None

    def __post_init__(self) -> None:
        if (self.mean is None) != (self.standard_deviation is None):
            raise ValueError("mean and standard_deviation must be set together")

    def get_moments(self) -> tuple[float, float] | None:
        if self.mean is None or self.standard_deviation is None:
            return None
        return self.mean, self.standard_deviation


class Model(Section):
    """The network, and where it is split."""

    conv_channels: Annotated[
        tuple[LayerWidth, ...],
        Meta(description="Output channels of each block (3x3 convolution, ReLU, 2x2 max pooling)."),
    ] = (16, 32, 64)
    hidden_units: Annotated[
        tuple[LayerWidth, ...], Meta(description="Width of each hidden linear layer.")
    ] = ()
    cut: Annotated[
        Annotated[int, Meta(ge=0)] | str,
        Meta(
            description="The [last submodule](extending.md#cuts) that runs on the sensor, or a number of the children of an `nn.Sequential`. 0 is none, and an empty name the whole model."
        ),
    ] = 1
    initialization: Annotated[
        Literal["lecun", "pytorch"],
        Meta(
            description="Initial weights of the built-in model: LeCun uniform with a small output layer, or PyTorch's layer defaults."
        ),
    ] = "lecun"
    factory: Annotated[
        str | None,
        Meta(
            description="`module:function` or `file.py:function`, called with the input shape (C, H, W) and the class count, returning an `nn.Module`. Absent: the built-in model."
        ),
    ] = None
    arguments: Arguments = None
    initial_weights_path: Annotated[
        str | None,
        Meta(description="A safetensors `state_dict`, such as a saved version, used as version 0."),
    ] = None
    initial_weights_exclude: Annotated[
        tuple[str, ...] | None,
        Meta(
            description="Submodules or tensors that are not loaded from that file, such as the head. Shell patterns work."
        ),
    ] = None
    match_initial_weights: Annotated[
        bool,
        Meta(
            description="[Match](learning.md#initial-weights) their outputs to the classes by name, and keep their standardisation. `false`: by index, with the data set's own."
        ),
    ] = True
    initial_origin: Annotated[
        WeightsOrigin | None, Meta(description="What those weights were trained on.")
    ] = None
    frozen: Annotated[
        tuple[str, ...] | None,
        Meta(
            description="Submodules or parameters that are [not trained](extending.md#frozen-parameters). Such a submodule stays in evaluation mode. Shell patterns work."
        ),
    ] = None
    local: Annotated[
        tuple[str, ...] | None,
        Meta(
            description="Submodules or tensors that [each relay keeps for itself](regions.md#local-tensors): they are trained, but never uploaded or merged. Shell patterns work."
        ),
    ] = None
    omit_frozen_parameters: Annotated[
        bool,
        Meta(
            description="Every node holds the parameters that `frozen` or `factory` freezes from the start, so no link carries them. Otherwise they are sent and averaged like buffers."
        ),
    ] = True

    def get_initial_moments(self) -> tuple[float, float] | None:
        return self.initial_origin.get_moments() if self.initial_origin else None


class Training(Section):
    """What a relay and its sensors compute for one contribution."""

    scheme: Annotated[
        Literal["merged", "splitfed_v1", "splitfed_v2", "central"],
        Meta(
            description="`merged`: one back model steps on the concatenated batch. `splitfed_v1`: one back model per sensor. `splitfed_v2`: one back model steps on each sensor's batch in turn. `central`: the pooled data on one machine, without links."
        ),
    ] = "merged"
    sensors_per_round: Annotated[
        int, Meta(ge=1, le=100_000, description="Sensors that each relay selects.")
    ] = 10
    steps_per_round: Annotated[
        int, Meta(ge=1, le=MAX_STEP_COUNT, description="Split steps per contribution.")
    ] = 4
    local_epochs: Annotated[
        Annotated[int, Meta(ge=1, le=MAX_STEP_COUNT)] | None,
        Meta(
            description="It replaces `steps_per_round`: each sensor makes this many [passes over its clips](learning.md#local-epochs) in a round."
        ),
    ] = None
    batch_size: Annotated[int, Meta(ge=1, le=65536, description="Clips per sensor and step.")] = 8
    optimizer: Annotated[
        Literal["sgd", "adam", "adamw"],
        Meta(description="The optimiser of sensors and relays. Its state is reset every round."),
    ] = "sgd"
    learning_rate: Annotated[
        float, Meta(gt=0, le=1e30, description="Learning rate of sensors and relays.")
    ] = 0.05
    learning_rate_schedule: Annotated[
        Literal["constant", "step", "cosine", "linear"] | None,
        Meta(
            description="How that rate [follows a round's base version](learning.md#recipes), after any warm-up. Absent: constant."
        ),
    ] = None
    schedule_versions: Annotated[
        PositiveInteger | None,
        Meta(
            description="Required by a schedule: the versions between two reductions of `step`, or until `cosine` or `linear` ends."
        ),
    ] = None
    schedule_factor: Annotated[
        PositiveFraction | None,
        Meta(
            description="The factor of each reduction of `step`, or the final fraction of `learning_rate`. Absent: 0.1 for `step`, otherwise 0."
        ),
    ] = None
    warmup_versions: Annotated[
        Annotated[int, Meta(ge=0)] | None,
        Meta(description="The rate first rises linearly for this many versions."),
    ] = None
    max_gradient_norm: Annotated[
        Annotated[float, Meta(gt=0, le=1e30)] | None,
        Meta(
            description="Each step's gradient is [clipped](learning.md#recipes) to this L2 norm over both halves. Absent: no clipping."
        ),
    ] = None
    momentum: Annotated[DecayRate, Meta(description="Momentum of `sgd`.")] = 0.0
    weight_decay: Annotated[
        float,
        Meta(
            ge=0,
            le=1e6,
            description="This multiple of a weight is added to its gradient. `adamw` instead subtracts it, times the learning rate, from the weight.",
        ),
    ] = 0.0
    proximal_coefficient: Annotated[
        float,
        Meta(
            ge=0,
            le=1e6,
            description="FedProx: this multiple of a weight's change since the base version is added to its gradient.",
        ),
    ] = 0.0
    activation_bits: Annotated[
        Literal[8, 32],
        Meta(description="Bits per activation and gradient value on sensor links."),
    ] = 32
    update_bits: Annotated[
        Literal[8, 32], Meta(description="Bits per value of a contribution.")
    ] = 32
    fixed_point_bits: Annotated[
        Annotated[int, Meta(ge=0, le=MAX_FIXED_POINT_BITS)] | None,
        Meta(
            description="Fractional bits of a trained weight's change in a contribution. Absent: 20, plus one for each halving of `learning_rate` x `steps_per_round` below 0.1."
        ),
    ] = None
    sensor_step_s: Annotated[
        Annotated[float, Meta(ge=0, le=MAX_STEP_S)] | None,
        Meta(
            description="Simulated compute time of a sensor's step. Absent: the front's arithmetic for one batch, at `sensor_mflop_s`."
        ),
    ] = None
    relay_step_s: Annotated[
        Annotated[float, Meta(ge=0, le=MAX_STEP_S)] | None,
        Meta(
            description="Simulated compute time of a relay's step. Absent: the back's arithmetic for `sensors_per_round` batches, at `relay_mflop_s`."
        ),
    ] = None
    sensor_mflop_s: Annotated[
        float,
        Meta(ge=1e-6, description="A sensor's speed. The default model and cut take 4 s a step."),
    ] = 1.376256
    relay_mflop_s: Annotated[
        float,
        Meta(ge=1e-6, description="A relay's speed. The default model and cut take 1 s a step."),
    ] = 1153.11072
    selector_factory: Annotated[
        str | None,
        Meta(
            description="`module:function` or `file.py:function`, returning a sensor selector. Absent: a uniform draw, except under [heavy mobility](data.md#mobility)."
        ),
    ] = None
    selector_arguments: Arguments = None
    algorithm_factory: Annotated[
        str | None,
        Meta(
            description="Returns the user's [algorithm](extending.md#algorithms): a loss, an augmentation, a gradient's correction, or state."
        ),
    ] = None
    algorithm_arguments: Arguments = None
    activation_codec_factory: Annotated[
        str | None,
        Meta(
            description="Returns the user's [codec](extending.md#codecs) of activations and their gradients, which replaces `activation_bits`."
        ),
    ] = None
    activation_codec_arguments: Arguments = None
    update_codec_factory: Annotated[
        str | None,
        Meta(
            description="Returns the user's [codec](extending.md#codecs) of contributions, which replaces `update_bits`."
        ),
    ] = None
    update_codec_arguments: Arguments = None

    def __post_init__(self) -> None:
        if self.optimizer != "sgd" and self.momentum:
            raise ValueError(
                f"momentum = {self.momentum} requires optimizer = 'sgd', not {self.optimizer!r}"
            )
        if self.has_decay() and self.schedule_versions is None:
            raise ValueError(
                f"learning_rate_schedule = {self.learning_rate_schedule!r} requires "
                "schedule_versions, the length of its period in versions"
            )

    def count_steps(self, clip_count: Any) -> Any:
        """Return the steps of a sensor's round. `clip_count` is an integer or an array of them."""
        if self.local_epochs is None:
            return 0 * clip_count + self.steps_per_round
        return (self.local_epochs * clip_count - 1) // self.batch_size + 1 + (clip_count == 0)

    def resolve_epochs(self, clip_counts: Sequence[int]) -> "Training":
        """Return the settings whose `steps_per_round` is the most that `local_epochs` needs."""
        if self.local_epochs is None:
            return self
        step_count = self.count_steps(max(clip_counts))
        if step_count > MAX_STEP_COUNT:
            raise InputError(
                f"training.local_epochs = {self.local_epochs} needs {step_count:,} steps for "
                f"{max(clip_counts):,} clips; the limit is {MAX_STEP_COUNT:,}"
            )
        bit_count = self.get_fixed_point_bits()  # It must follow from the scenario's file alone.
        return structs.replace(self, steps_per_round=step_count, fixed_point_bits=bit_count)

    def has_decay(self) -> bool:
        return self.learning_rate_schedule not in (None, "constant")

    def has_plugins(self) -> bool:
        return bool(
            self.algorithm_factory or self.activation_codec_factory or self.update_codec_factory
        )

    def get_fixed_point_bits(self) -> int:
        """Return `fixed_point_bits`, or one more than 20 for each halving of a round's change."""
        if self.fixed_point_bits is not None:
            return self.fixed_point_bits
        _, exponent = math.frexp(min(0.1 / (self.learning_rate * self.steps_per_round), 1e300))
        return min(BASE_FIXED_POINT_BITS + max(exponent - 1, 0), MAX_FIXED_POINT_BITS)


class Strategy(Section):
    """How contributions are weighted and aggregated, and how that becomes the next version."""

    optimizer: Annotated[
        Literal["adaptive", "fedmuon", "fedadam", "fedavgm", "fedavg"],
        Meta(
            description="The server optimiser. `adaptive` and `fedmuon` normalise their step, so its size does not follow `training.learning_rate`. The others are the published algorithms."
        ),
    ] = "adaptive"
    learning_rate: Annotated[
        Annotated[float, Meta(gt=0, le=1e6)] | None,
        Meta(
            description="Server learning rate. Absent: 0.03 for `adaptive`, 0.015 for `fedmuon`, 0.005 for `fedadam`, otherwise 1."
        ),
    ] = None
    momentum: Annotated[
        DecayRate | None,
        Meta(
            description="Decay rate of the first moment. Absent: 0.6 for `adaptive`, 0.5 for `fedmuon`, otherwise 0.9. `fedavg` has none."
        ),
    ] = None
    decay_versions: Annotated[
        Annotated[float, Meta(gt=0)] | None,
        Meta(
            description="After v versions, `adaptive` and `fedmuon` divide their learning rate by 1 + v / `decay_versions`. Absent: 2 for `fedmuon`, while `adaptive` decays as fast as successive changes disagree.",
        ),
    ] = None
    weighting: Annotated[
        Literal["clips", "equal"],
        Meta(description="A contribution's weight is proportional to its clip count, or constant."),
    ] = "clips"
    staleness_exponent: Annotated[
        float,
        Meta(
            ge=0,
            le=16,
            description="Weights are multiplied by (1 + staleness) ^ -exponent.",
        ),
    ] = 0.0
    staleness_scales_step: Annotated[
        bool,
        Meta(
            description="The step is multiplied by the mean of those factors. `false`: they only weight a version's contributions against each other."
        ),
    ] = True
    aggregation: Annotated[
        Literal["mean", "median", "trimmed_mean", "krum"],
        Meta(
            description="The change that the server optimiser gets. All but `mean` ignore the weights, and keep every payload until the commit ([robustness.md](robustness.md))."
        ),
    ] = "mean"
    outlier_fraction: Annotated[
        float,
        Meta(
            ge=0,
            lt=0.5,
            description="Of a round's contributions, rounded down: `trimmed_mean` drops that many at each end, and `krum` tolerates that many.",
        ),
    ] = 0.1
    krum_count: Annotated[
        int,
        Meta(
            ge=1,
            description="`krum` averages this many contributions with the best scores, but at most all except the tolerated ones.",
        ),
    ] = 1
    max_update_norm: Annotated[
        Annotated[float, Meta(gt=0, le=1e30)] | None,
        Meta(
            description="A contribution whose parameters' change has a larger L2 norm is refused as `norm_limit`."
        ),
    ] = None
    logit_adjustment: Annotated[
        Annotated[float, Meta(ge=0, le=100)] | None,
        Meta(
            description="This multiple of the logarithm of the batch's label frequencies is added to the logits in training. Absent: 1 for `adaptive` and `fedmuon`, otherwise 0, which disables it.",
        ),
    ] = None
    logit_smoothing: Annotated[
        float,
        Meta(
            ge=0,
            le=100,
            description="This over the class count is added to each of those frequencies. With 0, a batch of one class has no gradient.",
        ),
    ] = 0.4
    factory: Annotated[
        str | None,
        Meta(
            description="`module:function` or `file.py:function`, returning a merge strategy that replaces `optimizer`."
        ),
    ] = None
    arguments: Arguments = None

    def keeps_payloads(self) -> bool:
        return self.aggregation != "mean"

    def is_step_normalized(self) -> bool:
        return self.factory is None and self.optimizer in NORMALIZING_OPTIMIZERS

    def has_lag_correction(self) -> bool:
        """Return whether a contribution's running statistics describe its own round alone."""
        return self.factory is None and self.optimizer != "fedavg"

    def get_logit_adjustment(self) -> float:
        if self.logit_adjustment is None:
            return 1.0 if self.is_step_normalized() else 0.0
        return self.logit_adjustment

    def describe_optimizer(self) -> str:
        """Return the server optimiser's name and properties, for `plan` and the report."""
        parts = [self.factory or self.optimizer]
        if self.is_step_normalized():
            parts.append("normalises its step, whose size does not follow training.learning_rate")
        strength = self.get_logit_adjustment()
        parts.append(f"logit adjustment {strength:g}" if strength else "no logit adjustment")
        outliers = f"{self.outlier_fraction:.4g} of the contributions"
        parts += {
            "mean": [],
            "median": ["aggregates by the median"],
            "trimmed_mean": [f"aggregates by the mean without {outliers} at each end"],
            "krum": [f"aggregates the best {self.krum_count} by Krum, which tolerates {outliers}"],
        }[self.aggregation]
        if self.max_update_norm:
            parts.append(f"refuses changes with a norm above {self.max_update_norm:g}")
        return "; ".join(parts)
