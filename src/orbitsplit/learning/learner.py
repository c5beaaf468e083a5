"""The interface between the protocol and the model: buffers in, buffers out."""

import dataclasses
import functools
import hashlib
import math
import pickle
from collections.abc import Mapping
from typing import Any

import numpy as np
from msgspec.structs import replace

from orbitsplit.data.clip_array import Images, list_batches
from orbitsplit.data.datasets import Dataset, Split
from orbitsplit.data.holdings import Holdings
from orbitsplit.data.partition import Partition
from orbitsplit.data.unlabelled import replace_labels
from orbitsplit.errors import InputError, JobError
from orbitsplit.fleet.relays import build_relays
from orbitsplit.fleet.sensors import build_sensors
from orbitsplit.learning import kernels
from orbitsplit.learning.activation_cache import ActivationCache
from orbitsplit.learning.buffer_words import select_buffer_words
from orbitsplit.learning.codecs import CodecCrossing, create_activation_codec
from orbitsplit.learning.layout import Array, Buffer, FloatArray, Tensors, parse_tensors
from orbitsplit.learning.local_tensors import LocalTensors, select_local_names
from orbitsplit.learning.merge.merger import Merger, Update
from orbitsplit.learning.metrics import (
    Evaluation,
    add_holder_metrics,
    compute_evaluation,
    compute_own_metrics,
    find_own_clips,
)
from orbitsplit.learning.models.building import build_split_model, rebuild_builtin_model
from orbitsplit.learning.models.portability import pickle_model
from orbitsplit.learning.models.stages import EVALUATION_BATCH_SIZE, Cut, SplitModel
from orbitsplit.learning.plugins.algorithm import add_prefix, load_algorithm
from orbitsplit.learning.plugins.instances import HiddenStateError, PluginError
from orbitsplit.learning.relay_models import BatchMapper, RelayModels
from orbitsplit.learning.remainders import add_remainders
from orbitsplit.learning.repeatability import RepeatedTrial
from orbitsplit.learning.sensor_cuts import (
    SensorCosts,
    build_type_models,
    check_type_memory,
    list_type_cuts,
)
from orbitsplit.learning.step_times import compute_relay_step_s, compute_sensor_step_s
from orbitsplit.learning.training.fused import fuse_chain, plan_back
from orbitsplit.learning.training.losses import decode_labels, encode_labels
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.learning.training.plugin_sessions import (
    PluginBackSession,
    PluginFrontSession,
    PluginSetup,
)
from orbitsplit.learning.training.privacy import (
    GaussianMechanism,
    describe_privacy_limits,
)
from orbitsplit.learning.training.schedules import compute_learning_rate
from orbitsplit.learning.training.sessions import BackSession, FrontSession, TrainingSetup
from orbitsplit.learning.version_format import VersionFormat
from orbitsplit.records.layout import BROADCAST_PREFIX, omit_broadcast
from orbitsplit.records.partial_versions import complete_version
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.files import list_factories
from orbitsplit.scenario.sections.learning import Model, Strategy

__all__ = ["BackSession", "Evaluation", "FrontSession", "Learner", "Update", "build_learner"]

LINK_LABEL_BYTE_COUNT = 2  # that a link carries for one clip's label
TRIAL_ROUND_COUNT = 3
MIN_STATISTIC_CLIP_COUNT = (
    256  # on which a fleet measures running statistics, if its steps have as many
)
_ROUND_FACTORY_KEYS = (
    "training.algorithm_factory",
    "training.activation_codec_factory",
    "training.update_codec_factory",
    "strategy.factory",
)
BATCH_NORM_POLICY = (
    "batch statistics in training (front: one sensor's batch; back: the batch of a step); "
    "running statistics are averaged, outside the server optimiser; "
    "adaptive and fedmuon scale the steps of the parameters that precede them, and correct them "
    "for those steps"
)


class Learner:
    """Starts sessions and evaluates versions. Many sessions may be open at once, on one thread."""

    trial: RepeatedTrial | None = None  # if this process runs the user's code
    initial_logits: FloatArray | None = None  # of a user's model on the probe clips, before the job
    activation_cache: ActivationCache | None = None  # of a user's frozen front

    def __init__(
        self,
        scenario: Scenario,
        dataset: Dataset,
        partition: Partition,
        relay_count: int,
        initial_tensors: Tensors | None = None,
    ) -> None:
        training = scenario.training
        self.dataset, self.partition = dataset, partition
        self._relay_count = relay_count
        # What the check finds is common to all relays, so it must not depend on a private clip.
        is_private = scenario.has_private_moments()
        images = dataset.get_public_images() if is_private else dataset.train_images

        def build_model(settings: Model, crossing_cuts: tuple[Cut | None, ...]) -> SplitModel:
            return build_split_model(
                settings,
                images,
                dataset.class_count,
                scenario.seed,
                training,
                initial_tensors=initial_tensors,
                class_names=dataset.class_names,
                crossing_cuts=crossing_cuts,
            )

        check_type_memory(scenario, dataset)
        settings, model, type_models, self._crossing_cuts = build_type_models(
            scenario, dataset, build_model
        )
        self._scenario = replace(scenario, model=settings)
        # The halves exchange float32 values if each front applies the codec at its own cut.
        self._exchange_bits = 32 if self._crossing_cuts else training.activation_bits
        frozen_names = model.division.frozen_names if model.division else ()
        self.local_names = select_local_names(scenario, model, frozen_names)
        frozen_names = (*frozen_names, *self.local_names)  # No version changes or carries either.
        tensors, untrained_names = model.initial_tensors, {*model.buffer_names, *frozen_names}
        self.aliases = {
            alias: name
            for name, *aliases in model.tied_names
            for alias in aliases
            if name not in untrained_names
        }
        untrained_names |= self.aliases.keys()
        if algorithm := load_algorithm(scenario.list_phases()[0], tensors, untrained_names):
            tensors = tensors | add_prefix(BROADCAST_PREFIX, algorithm.initial_broadcast)
        self.version_format = VersionFormat(tensors, frozen_names)
        self.initial_version = self.version_format.format_version(tensors)
        # An array, because hosts map a pickled array instead of copying it.
        self._initial_bytes = np.frombuffer(self.initial_version, np.uint8)
        self.version_byte_count = len(self.initial_version)
        model = dataclasses.replace(model, initial_tensors={})
        self._model = self._bind_frozen_tensors(model)
        self.local_byte_count = self.local_tensors.byte_count
        self._unbound_model = model
        self._pickled_model: Array | None = None  # of a user's model, in a copy
        self.buffer_names = model.buffer_names
        self.privacy_note = (
            describe_privacy_limits(scenario, model, tensors, self.local_names)
            if scenario.privacy.clip_norm
            else None
        )
        self.parameter_roles = model.parameter_roles
        self.wide_buffer_names, self.fine_buffer_names = select_buffer_words(
            scenario, model, tensors
        )
        self._has_channels_last_input = model.has_channels_last_input
        if scenario.model.factory and (own := self.merger.algorithm) and own.reads_outputs:
            from orbitsplit.learning.models.torch_outputs import keep_outputs

            self._unbound_model = model = keep_outputs(model, training.batch_size)
            self._model = self._bind_frozen_tensors(model)
        if model.has_constant_front:
            self.activation_cache = self._create_activation_cache(tensors)
        self.value_count = self.merger.layout.value_count
        # These are of the buffers between the halves. `sensor_costs` has the sizes on the links.
        self.front_byte_count = 4 * model.front.layout.value_count
        self.invitation_byte_count = self.front_byte_count
        self._plugins = (
            PluginSetup(scenario, self.setup, self.initial_version, self._list_trial_clips())
            if training.has_plugins()
            else None
        )
        self.view_tuple_length = self._plugins.view_count if self._plugins else None
        self.view_count = self.view_tuple_length or 1  # of each clip in a step
        if self.view_count > 1:
            check_type_memory(scenario, dataset, self.view_count)
            self.record_streams()
        self.activation_byte_count = create_activation_codec(self._exchange_bits).count_bytes(
            self.view_count * training.batch_size * math.prod(model.activation_shape)
        )
        self.max_update_byte_count = self.merger.payload_byte_count
        # The protocol's schedules use this size, so that no result depends on a codec's bound.
        self.update_byte_count = self.merger.estimate_payload_bytes()
        # P4's deadlines follow the real sizes, and the user's codec declares only an upper bound.
        self.min_update_byte_count = 1 if training.update_codec_factory else self.update_byte_count
        self.batch_size = training.batch_size
        self.label_byte_count = training.batch_size * self.setup.labels.itemsize
        self.link_label_byte_count = training.batch_size * LINK_LABEL_BYTE_COUNT
        has_codec = training.activation_bits != 32 or self._crossing_cuts
        self.fused_front = None if has_codec else fuse_chain(model.front, training)
        if self._plugins:
            self._apply_plugins(self._plugins)
        # With clipping, each message of a step also carries the norm of its sender's gradient.
        self.norm_byte_count = 4 if training.max_gradient_norm else 0
        self.activation_byte_count += self.norm_byte_count
        self.front_byte_count += self.norm_byte_count
        self.back_plan = (
            None
            if scenario.privacy.clip_norm
            else plan_back(
                model, training, self.setup.fused_loss, self.merger, self.initial_version
            )
        )
        self._front_flops, self._back_flops = (count.get_total() for count in model.flop_counts)
        self._apply_types(scenario, type_models)

    def _apply_types(self, scenario: Scenario, models: list[SplitModel]) -> None:
        """Derive the links' sizes and the step times from `models`, which are by sensor type."""
        training, plugins, costs = scenario.training, self._plugins, []
        codec = create_activation_codec(training.activation_bits)
        row_count = self.view_count * self.batch_size
        self._encodings = [
            plugins.describe_encoding(model) if plugins else None for model in models
        ]
        for index, (cut, model) in enumerate(zip(list_type_cuts(scenario), models, strict=True)):
            byte_count = codec.count_bytes(row_count * math.prod(model.activation_shape))
            if encoding := self._encodings[index]:
                byte_count = encoding.byte_count
            layouts = [model.front.layout, *(plugins.list_sensor_layouts(model) if plugins else ())]
            flop_count = row_count * model.flop_counts[0].get_total()
            costs.append(
                SensorCosts(
                    cut,
                    model.activation_shape,
                    byte_count + self.norm_byte_count,
                    4 * sum(layout.value_count for layout in layouts),
                    4 * model.front.layout.value_count + self.norm_byte_count,
                    flop_count,
                    compute_sensor_step_s(scenario, index, flop_count),
                )
            )
        self.sensor_costs = tuple(costs)
        self.crossing_types: Array | None = None  # by sensor, if its type changes its arithmetic
        clip_flops: float = self._back_flops
        if len(models) > 1:
            type_indices = build_sensors(scenario, build_relays(scenario)).type_index
            back_flops = np.array([model.flop_counts[1].get_total() for model in models])
            counts = np.bincount(type_indices, minlength=len(models))
            clip_flops = float(np.average(back_flops, weights=counts))
            self.crossing_types = type_indices if self._crossing_cuts else None
        self.relay_step_s = compute_relay_step_s(training, self.view_count * clip_flops)

    def _list_trial_clips(self) -> Array:
        """Return up to a batch of training clips, with unlabelled ones only if sensors draw those."""
        count, is_labelled = self._scenario.training.batch_size, self.partition.is_labelled
        if is_labelled is None:
            return np.arange(min(count, len(self.dataset.train_labels)))
        others = np.flatnonzero(~is_labelled)[: count * (self.setup.is_labelled is not None)]
        labelled = np.flatnonzero(is_labelled)[: max(count - len(others), -(-count // 2))]
        return np.concatenate([labelled, others])[:count]

    def _create_activation_cache(self, tensors: Tensors) -> ActivationCache:
        dataset, algorithm = self.dataset, self.merger.algorithm
        is_augmented = algorithm and "augment_batch" in algorithm.methods
        return ActivationCache(
            self._model,
            add_remainders(tensors, self._model.exact_names),
            None if is_augmented else self.train_clips[0],
            [dataset.test_images, *(dataset.validation or ())[:1]],
        )

    def _apply_plugins(self, plugins: PluginSetup) -> None:
        """Replace the sizes of the messages and the implementation that `plugins` change."""
        self.invitation_byte_count += 4 * sum(item.value_count for item in plugins.sensor_layouts)
        if plugins.sends_targets:
            self.label_byte_count = 4 * self.batch_size * self.setup.target_row_length
        if "augment_batch" in plugins.methods:  # On a link, a clip's flag takes no further byte.
            self.link_label_byte_count = 4 * self.batch_size * self.dataset.class_count
        if plugins.activation_byte_count is not None:
            self.activation_byte_count, self.fused_front = plugins.activation_byte_count, None
        if plugins.changes_steps:
            self.fused_front = None

    def __getstate__(self) -> dict[str, Any]:
        """A copy needs `attach_inputs`, and builds the rest if it comes to need it.

        A pickle would turn the model's views of one array into separate arrays. A copy has a user's
        model only after `include_model`.
        """
        omitted_names = ("dataset", "partition", "_model", "merger", "train_clips", "setup")
        state = {name: value for name, value in vars(self).items() if name not in omitted_names}
        for name in (
            "_unbound_model",
            "initial_version",
            "local_tensors",
            "trial",
            "activation_cache",
        ):
            state.pop(name, None)
        return state

    def include_model(self) -> None:
        """Let copies train the user's model. Raise an exception if it holds the user's code."""
        if self.activation_cache:
            raise JobError("only forked processes share the cache of a frozen front")
        self._pickled_model = pickle_model(self._unbound_model)

    @property
    def is_copy(self) -> bool:
        return "_unbound_model" not in vars(self)

    @property
    def can_train(self) -> bool:
        """False for a copy without the user's model."""
        has_model = self._scenario.model.factory is None or self._pickled_model is not None
        return has_model or not self.is_copy

    def attach_inputs(self, dataset: Dataset, partition: Partition) -> None:
        self.dataset, self.partition = dataset, partition

    @functools.cached_property
    def initial_version(self) -> bytes:
        """Only a copy evaluates this."""
        return self._initial_bytes.tobytes()

    def parse_initial_tensors(self) -> Tensors:
        """Return the `state_dict` of version 0, with its frozen parameters."""
        file = complete_version(self.initial_version, self.version_format.frozen_part.data)
        return omit_broadcast(parse_tensors(file))

    def record_streams(self) -> None:
        """Accept that later calls of the model's factory have advanced its module's generators."""
        model = self._model
        for stage in (
            stage
            for chain in (model.front, model.back, *model.crossing_fronts)
            for stage in chain.stages
        ):
            if record_streams := getattr(stage, "record_streams", None):
                record_streams()

    @functools.cached_property
    def _model(self) -> SplitModel:
        """Only a copy evaluates this. It needs no initial weights, so jobs can share the stages."""
        settings, dataset = self._scenario.model, self.dataset
        if not self.can_train:
            raise JobError(f"this process has no copy of model.factory = {settings.factory!r}")
        settings = replace(settings, initial_origin=None)  # It cannot be a cache's key.
        model: SplitModel = (
            _rebuild_shared_model(
                settings, dataset.input_shape, dataset.class_count, self._crossing_cuts
            )
            if self._pickled_model is None
            else pickle.loads(self._pickled_model.data)
        )
        return self._bind_frozen_tensors(model)

    def _bind_frozen_tensors(self, model: SplitModel) -> SplitModel:
        tensors = self.version_format.view_frozen_tensors()
        return model.bind_frozen_tensors(
            {name: value for name, value in tensors.items() if name not in self.local_names}
        )

    @functools.cached_property
    def local_tensors(self) -> LocalTensors:
        tensors = self.version_format.view_frozen_tensors()
        return LocalTensors({name: tensors[name] for name in self.local_names})

    @functools.cached_property
    def merger(self) -> Merger:
        return Merger(
            self._scenario,
            self.initial_version,
            self.buffer_names,
            self._relay_count,
            version_format=self.version_format,
            aliases=self.aliases,
            wide_buffer_names=self.wide_buffer_names,
            fine_buffer_names=self.fine_buffer_names,
            parameter_roles=self.parameter_roles,
        )

    @functools.cached_property
    def train_clips(self) -> tuple[Images, Array]:
        """The images, in the order that the front expects, and their labels, with 0 for none."""
        dataset, is_channels_last = self.dataset, self._has_channels_last_input
        labels = replace_labels(dataset.train_labels, self.partition.is_labelled, 0)
        return (
            dataset.channels_last_train_images if is_channels_last else dataset.train_images,
            encode_labels(labels, dataset.class_count),
        )

    @functools.cached_property
    def setup(self) -> TrainingSetup:
        training, strategy, dataset = self._scenario.training, self._scenario.strategy, self.dataset
        model, (images, labels), cache = self._model, self.train_clips, self.activation_cache
        clip_count = self._relay_count * training.sensors_per_round * training.batch_size
        # A normalised step does not follow the local steps, so their statistics would mislead.
        statistic_step_count = -(-MIN_STATISTIC_CLIP_COUNT // clip_count)
        clip_count *= training.steps_per_round
        if cache and (cached := cache.create_training_front(training.batch_size, clip_count)):
            model, images = dataclasses.replace(model, front=cached[0]), cached[1]
        algorithm = self.merger.algorithm
        return TrainingSetup(
            training,
            strategy.get_logit_adjustment(),
            strategy.logit_smoothing,
            strategy.has_lag_correction(),
            statistic_step_count if strategy.is_step_normalized() else None,
            dataset.class_count,
            model,
            self.merger,
            create_activation_codec(self._exchange_bits),
            images,
            labels,
            self.local_tensors,
            GaussianMechanism(self._scenario, self._model, self.merger)
            if self._scenario.privacy.clip_norm
            else None,
            self.partition.is_labelled if algorithm and algorithm.uses_unlabelled_clips else None,
        )

    @property
    def strategy_settings(self) -> Strategy:
        return self._scenario.strategy

    def get_deepest_costs(self) -> SensorCosts:
        """Return those of the first sensor type with the cut at which the model is split."""
        return next(costs for costs in self.sensor_costs if costs.cut == self._scenario.model.cut)

    def describe_model(self) -> dict[str, Any]:
        """Return the model's shapes, sizes, costs and implementation, as JSON values.

        FLOPs are those of the forward and the backward pass. With sensor types, the cut is the deepest.
        """
        model, costs = self._model, self.get_deepest_costs()
        stage_names = _name_stages(model)
        uses_kernels = not {"torch", "relu"}.issuperset(stage_names[0] + stage_names[1])
        return {
            "input_shape": list(self.dataset.input_shape),
            "activation_shape": list(model.activation_shape),
            "class_count": self.dataset.class_count,
            "child_count": model.child_count,
            "cut": self._scenario.model.cut,
            "value_count": self.value_count,
            "parameter_count": model.front.parameter_count + model.back.parameter_count,
            "frozen_byte_count": len(self.version_format.frozen_part),
            **(
                {"local_names": self.local_names, "local_byte_count": self.local_byte_count}
                if self.local_names
                else {}
            ),
            "front_value_count": model.front.layout.value_count,
            "front_byte_count": self.front_byte_count,
            "activation_byte_count": costs.activation_byte_count,
            "update_byte_count": self.max_update_byte_count,
            **({"view_count": self.view_count} if self.view_count > 1 else {}),
            "front_flops_per_clip": self._front_flops,
            "back_flops_per_clip": self._back_flops,
            "sensor_step_s": costs.step_s,
            "relay_step_s": self.relay_step_s,
            "server_optimizer": self._scenario.strategy.describe_optimizer(),
            "kernel": kernels.get_instruction_set() if uses_kernels else _describe_torch_path(),
            "front_stages": stage_names[0],
            "back_stages": stage_names[1],
            "has_probability_output": model.has_probability_output,
            "batch_norm_policy": BATCH_NORM_POLICY
            + "; model.frozen keeps the statistics" * bool(self._scenario.model.frozen)
            if model.batch_norm_momenta
            else "no BatchNorm layer",
        }

    def start_front(self, invitation: Buffer, sensor: int, seed: int) -> FrontSession:
        """Start the round of `sensor`, which must hold a clip, from a `BackSession.invitation`."""
        type_index = 0 if self.crossing_types is None else self.crossing_types.item(sensor)
        clip_indices = self.partition.get_clip_indices(sensor)
        return self.create_front(invitation, clip_indices, seed, None, type_index=type_index)

    def create_front(
        self,
        invitation: Buffer,
        clip_indices: Array,
        seed: int,
        plan: RoundPlan | None,
        step_count: int = 1,
        type_index: int = 0,
    ) -> FrontSession:
        setup = self.setup.replace_learning_rate(self.get_learning_rate(plan))
        session = (
            PluginFrontSession(setup, plugins, invitation, clip_indices, seed, plan, step_count)
            if (plugins := self._plugins)
            else FrontSession(setup, invitation, clip_indices, seed)
        )
        if self._crossing_cuts:
            session.insert_crossing(type_index, self._create_crossing(type_index, seed), seed)
        return session

    def _create_crossing(self, type_index: int, seed: int) -> CodecCrossing:
        """Each end of a sensor's link has its own object of the user's codec."""
        plugins, encoding = self._plugins, self._encodings[type_index]
        builtin = create_activation_codec(self._scenario.training.activation_bits)
        sensor, relay = (
            (plugins and plugins.create_codec(seed + end, f"{role} {type_index}", encoding))
            or builtin
            for end, role in enumerate(("sensor", "relay"))
        )
        return CodecCrossing(sensor, relay)

    def start_back(
        self, version_file: Buffer, seed: int, plan: RoundPlan | None = None
    ) -> BackSession:
        """Start a relay's round from a version. Without a `plan`, it is relay 0's first round."""
        setup = self.setup.replace_learning_rate(self.get_learning_rate(plan))
        session = (
            PluginBackSession(setup, self._plugins, version_file, seed, plan)
            if self._plugins
            else BackSession(setup, version_file, seed, plan.relay_state if plan else b"")
        )
        if plan:
            session.change_scale = plan.change_scale
            session.noise_seed += (plan.relay, plan.invited_us)  # A repeated round needs new noise.
        return session

    def flip_labels(self, message: Buffer) -> bytes:
        """Return a batch's labels, as a sensor sends them, with the classes in reverse order."""
        class_count = self.dataset.class_count
        if self._plugins and self._plugins.sends_targets:
            rows = np.frombuffer(message, np.float32).reshape(-1, self.setup.target_row_length)
            return np.hstack([rows[:, class_count - 1 :: -1], rows[:, class_count:]]).tobytes()
        labels = decode_labels(np.frombuffer(message, self.setup.labels.dtype), class_count)
        flipped = class_count - 1 - labels if labels.ndim == 1 else labels[:, ::-1]
        return encode_labels(flipped, class_count).tobytes()

    def get_learning_rate(self, plan: RoundPlan | None) -> float:
        return compute_learning_rate(self._scenario.training, plan.base_version if plan else 0)

    @np.errstate(all="ignore")
    def evaluate(
        self,
        version_file: Buffer,
        map_batches: BatchMapper = map,
        holdings: Holdings | None = None,
        local_tensors: Mapping[int, Tensors] = {},
    ) -> Evaluation:
        """Return the metrics of a version on the whole test set, and on any validation set.

        Each split starts from the version. `map_batches` may compute its batches in any order.
        The metrics by region need `holdings`, and the `local_tensors` of each relay that has trained.
        """
        dataset, tensors = self.dataset, parse_tensors(version_file)

        def evaluate_split(images: Images, labels: Array) -> Evaluation:
            logits = self.compute_logits(tensors, images, map_batches)
            evaluation = compute_evaluation(logits, labels, dataset.is_multilabel)
            if holdings is None:
                return evaluation
            own, split = None, Split(images, labels)
            if self.local_names:
                own = self._evaluate_relays(
                    logits, holdings, tensors, local_tensors, split, map_batches
                )
            return add_holder_metrics(evaluation, holdings, own)

        evaluation = evaluate_split(dataset.test_images, dataset.test_labels)
        validation = evaluate_split(*dataset.validation) if dataset.validation else None
        probe_logits = b""
        if self._scenario.model.factory:
            probe_logits = self.compute_logits(tensors, self.select_probe_clips()).tobytes()
        return dataclasses.replace(evaluation, validation=validation, probe_logits=probe_logits)

    def _evaluate_relays(
        self,
        shared_logits: FloatArray,
        holdings: Holdings,
        tensors: Tensors,
        local_tensors: Mapping[int, Tensors],
        split: Split,
        map_batches: BatchMapper,
    ) -> Array:
        """Return the row of `compute_own_metrics` for each of `holdings`."""
        relays, starts = np.unique(holdings.relays, return_index=True)
        classes = dict(zip(relays.tolist(), np.split(holdings.classes, starts[1:]), strict=True))
        # A relay without a clip of its classes in the split has no defined metric.
        local_tensors = {
            relay: local_tensors[relay]
            for relay in sorted(local_tensors.keys() & classes.keys())
            if len(find_own_clips(split.labels, classes[relay]))
        }
        results = {}

        def get_images(batch: slice) -> FloatArray:
            return self._order_images(split.images[batch])

        if local_tensors:
            shared = self.version_format.omit_frozen(tensors) | self.local_tensors.initial_tensors
            local = {relay: self._convert_tensors(own) for relay, own in local_tensors.items()}
            models = RelayModels(self._model, self._convert_tensors(shared), local)
            batch = list_batches(len(split.labels), EVALUATION_BATCH_SIZE)[0]
            if not self._scenario.model.factory or models.has_independent_clips(get_images(batch)):
                results = models.compute_metrics(classes, get_images, split.labels, map_batches)
        for relay in sorted(classes.keys() - results.keys()):
            logits, rows = shared_logits, find_own_clips(split.labels, classes[relay])
            if own := local_tensors.get(relay):
                logits = self.compute_logits(tensors, split.images, map_batches, own)
            results[relay] = compute_own_metrics(logits[rows], split.labels[rows], classes[relay])
        return np.concatenate([results[relay] for relay in classes])

    def _convert_tensors(self, tensors: Tensors) -> Tensors:
        """Return `tensors` as a node holds them."""
        tensors = add_remainders(tensors, tensors.keys() & self._model.exact_names)
        return {name: np.asarray(value, np.float32) for name, value in tensors.items()}

    def select_probe_clips(self) -> FloatArray:
        """Every version is evaluated on these anyway, so no layer gets a value that it cannot handle."""
        return self.dataset.test_images[[0, -1]]

    @np.errstate(all="ignore")
    def compute_logits(
        self,
        tensors: Tensors,
        images: Images,
        map_batches: BatchMapper = map,
        local_tensors: Tensors | None = None,
    ) -> FloatArray:
        local_tensors = local_tensors or self.local_tensors.initial_tensors
        tensors = self._convert_tensors(self.version_format.omit_frozen(tensors) | local_tensors)
        front, back = self._model.front, self._model.back

        batches = list_batches(len(images), EVALUATION_BATCH_SIZE)
        clip_counts = {batch.stop - batch.start for batch in batches}
        mutable_names = tensors.keys() & {
            name for half in (front, back) for name in half.list_mutable_names(clip_counts)
        }

        def copy_tensors() -> Tensors:
            return tensors | {name: tensors[name].copy() for name in mutable_names}

        def compute_logits(state: Tensors, batch: slice) -> FloatArray:
            def run_front() -> FloatArray:
                return front.evaluate(self._order_images(images[batch]), state)

            if cache := self.activation_cache:
                return back.evaluate(cache.evaluate_front(images, batch, state, run_front), state)
            return back.evaluate(run_front(), state)

        def compute_independent_logits(batch: slice) -> FloatArray:
            """Return no row if `batch` changes a tensor, on which the next batch then depends."""
            logits = compute_logits(state := copy_tensors(), batch)
            has_change = any(
                state[name].tobytes() != tensors[name].tobytes() for name in mutable_names
            )
            return logits[:0] if has_change else logits

        logits = list(map_batches(compute_independent_logits, batches))
        if not all(map(len, logits)):
            logits = list(map(functools.partial(compute_logits, copy_tensors()), batches))
        return np.concatenate(logits)

    def check_training(self, has_commit: bool = False) -> bytes:
        """Take one step, so that forked processes share what it initialises lazily.

        Return a digest of its result. Raises `InputError` if the model cannot be trained.
        """
        back = self.start_back(self.initial_version, 0)
        # With one clip, a plug-in's random choice among a batch's clips would change nothing.
        clips = self._list_trial_clips()[: None if self._plugins else 1]
        fronts = {
            index: self.create_front(back.invitation, clips, 0, None, 1, index)
            for index in range(len(self._crossing_cuts) or 1)
        }
        try:
            digest = hashlib.sha256()
            for index, front in fronts.items():
                gradient = back.step([(index, *front.forward())])[0]
                digest.update(bytes(gradient or b""))
                front.backward(gradient)
            update = back.finish_round(
                [(key, item.get_weights(), 1) for key, item in fronts.items()]
            )
        except PluginError as error:
            raise InputError(str(error)) from error
        except (JobError, RuntimeError, ValueError, MemoryError) as error:
            raise InputError(
                f"the model (model.factory = {self._scenario.model.factory!r}) cannot be trained "
                f"with training.batch_size = {self._scenario.training.batch_size}: {error}"
            ) from error
        digest.update(update.payload)
        digest.update(update.relay_state)
        if has_commit and (self.merger.algorithm or self._scenario.strategy.factory):
            del front, fronts, back  # The relay's witness now serves the commit, or else a sensor.
            try:
                digest.update(self.merger.compute_trial_commit(self.initial_version, update))
            except JobError as error:  # The job's first commit reports any other.
                if isinstance(error, HiddenStateError):
                    raise InputError(str(error)) from error
        return digest.digest()

    def _order_images(self, images: FloatArray) -> FloatArray:
        """Return `images` in the front's memory order. One channel needs no copy."""
        if self._model.has_channels_last_input:
            images = images.transpose(0, 2, 3, 1)
        return np.require(images, np.float32, "C")


_rebuild_shared_model = functools.lru_cache(maxsize=16)(rebuild_builtin_model)


def _name_stages(model: SplitModel) -> list[list[str]]:
    return [
        [
            getattr(stage, "name", type(stage).__name__.removesuffix("Stage").lower())
            for stage in chain.stages
        ]
        for chain in (model.front, model.back)
    ]


def build_learner(
    scenario: Scenario,
    dataset: Dataset,
    partition: Partition,
    relay_count: int | None = None,
    initial_tensors: Tensors | None = None,
) -> Learner:
    """Return a checked learner. `relay_count` defaults to that of the scenario's fleet.

    `initial_tensors` are those of an earlier learner of the same job in this process.
    """
    if relay_count is None:
        relay_count = build_relays(scenario).count
    with scenario.runtime.use_reader_rules():
        learner = Learner(scenario, dataset, partition, relay_count, initial_tensors)
    # In the later rounds, each witness has what another round or node left in it.
    keys = [key for key in list_factories(scenario) if key in _ROUND_FACTORY_KEYS]
    for _ in range(TRIAL_ROUND_COUNT - 1 if keys else 0):
        learner.check_training(has_commit=True)
    keys += ["model.factory"] if scenario.model.factory else []
    trial = RepeatedTrial(functools.partial(learner.check_training, has_commit=True), keys)
    learner.trial = trial if keys else None
    if scenario.model.factory:
        clips = learner.select_probe_clips()
        learner.initial_logits = learner.compute_logits(learner.parse_initial_tensors(), clips)
    return learner


def _describe_torch_path() -> str:
    if kernels.is_available():
        return "pytorch (no block matches a native kernel)"
    return "pytorch (slower: the native kernels were not compiled)"
