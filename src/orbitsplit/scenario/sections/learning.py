"""The `[model]`, `[training]` and `[strategy]` tables."""

from typing import Annotated, Literal

from msgspec import Meta

from orbitsplit.scenario.sections.base import Section

LayerWidth = Annotated[int, Meta(ge=1, le=65536)]
DecayRate = Annotated[float, Meta(ge=0, lt=1)]


class Model(Section):
    """The network, an `nn.Sequential`, and where it is split."""

    conv_channels: Annotated[
        tuple[LayerWidth, ...],
        Meta(description="Output channels of each block (3x3 convolution, ReLU, 2x2 max pooling)."),
    ] = (16, 32, 64)
    hidden_units: Annotated[
        tuple[LayerWidth, ...], Meta(description="Width of each hidden linear layer.")
    ] = ()
    cut: Annotated[
        int,
        Meta(ge=1, description="Number of the model's children that run on the sensor."),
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
            description="`module:function` or `file.py:function`, called with the input shape (C, H, W) and the class count, returning an `nn.Sequential`. Absent: the built-in model."
        ),
    ] = None
    initial_weights_path: Annotated[
        str | None,
        Meta(description="A safetensors `state_dict`, such as a saved version, used as version 0."),
    ] = None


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
        int, Meta(ge=1, le=1_000_000, description="Split steps per contribution.")
    ] = 4
    batch_size: Annotated[int, Meta(ge=1, le=65536, description="Clips per sensor and step.")] = 8
    optimizer: Annotated[
        Literal["sgd", "adam"],
        Meta(description="The optimiser of sensors and relays. Its state is reset every round."),
    ] = "sgd"
    learning_rate: Annotated[
        float, Meta(gt=0, le=1e30, description="Learning rate of sensors and relays.")
    ] = 0.05
    momentum: Annotated[DecayRate, Meta(description="Momentum of `sgd`.")] = 0.0
    weight_decay: Annotated[
        float,
        Meta(
            ge=0,
            le=1e6,
            description="This multiple of a weight is added to its gradient.",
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
    sensor_step_s: Annotated[
        float,
        Meta(ge=0, le=1e6, description="Simulated compute time of a sensor's step."),
    ] = 4.0
    relay_step_s: Annotated[
        float,
        Meta(ge=0, le=1e6, description="Simulated compute time of a relay's step."),
    ] = 1.0
    selector_factory: Annotated[
        str | None,
        Meta(
            description="`module:function` or `file.py:function`, returning a sensor selector. Absent: a uniform draw."
        ),
    ] = None

    def __post_init__(self) -> None:
        if self.optimizer == "adam" and self.momentum:
            raise ValueError(f"momentum = {self.momentum} requires optimizer = 'sgd', not 'adam'")


class Strategy(Section):
    """How contributions are weighted and how their mean becomes the next version."""

    optimizer: Annotated[
        Literal["fedmuon", "fedadam", "fedavgm", "fedavg"],
        Meta(
            description="The server optimiser. `fedmuon` orthogonalises the momentum of each weight matrix."
        ),
    ] = "fedmuon"
    learning_rate: Annotated[
        Annotated[float, Meta(gt=0, le=1e6)] | None,
        Meta(
            description="Server learning rate. Absent: 0.015 for `fedmuon`, 0.005 for `fedadam`, otherwise 1."
        ),
    ] = None
    momentum: Annotated[
        DecayRate | None,
        Meta(
            description="Decay rate of the first moment. Absent: 0.5 for `fedmuon`, otherwise 0.9. `fedavg` has none."
        ),
    ] = None
    decay_versions: Annotated[
        float,
        Meta(
            gt=0,
            description="After v versions, `fedmuon` divides its learning rate by 1 + v / `decay_versions`.",
        ),
    ] = 2.0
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
    logit_adjustment: Annotated[
        float,
        Meta(
            ge=0,
            le=100,
            description="This multiple of the logarithm of the batch's label frequencies is added to the logits in training. 0 disables it.",
        ),
    ] = 1.0
    factory: Annotated[
        str | None,
        Meta(
            description="`module:function` or `file.py:function`, returning a merge strategy that replaces `optimizer`."
        ),
    ] = None
