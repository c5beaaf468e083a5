"""Any `nn.Module` trains as in PyTorch when it is cut at a submodule, or the cut is refused."""

import contextlib
import copy
import random

import numpy as np
import pytest
import torch
from tests.learning import module_models
from torch.nn import functional

from orbitsplit.errors import InputError, JobError
from orbitsplit.learning.layout import parse_tensors
from orbitsplit.learning.models.architecture import list_children
from orbitsplit.learning.models.torch_calls import get_logits
from orbitsplit.learning.models.torch_cuts import divide_model, trace_model
from orbitsplit.learning.models.torch_model import create_builtin_module
from orbitsplit.learning.models.torch_placeholders import CrossingError
from orbitsplit.learning.seeding import seed_generators
from orbitsplit.learning.training.sampler import BatchSampler

SHAPE, CLASS_COUNT, SENSORS = (2, 12, 10), 5, (0, 1, 2)


def describe_model(name, cut, **arguments):
    factory = f"{module_models.__file__}:{name}"
    return {"model.factory": factory, "model.cut": cut, "model.arguments": arguments}


def run_to_cut(model, cut, clips):
    """Return the activations and the buffers at the cut."""
    if cut == 0:
        return clips, {}
    results = []
    initial = copy.deepcopy(dict(model.named_buffers()))

    def record_output(_, __, output):
        output = get_logits(output) if cut == "" else output
        output = output if isinstance(output, torch.Tensor) else output[0]
        changed = {
            name: value.clone()
            for name, value in model.named_buffers()
            if not torch.equal(value, initial[name])
        }
        results.extend([output.clone(), changed])

    with model.get_submodule(cut).register_forward_hook(record_output):
        model(clips)
    return results


def run_from_cut(model, cut, activations):
    if cut == 0:
        return get_logits(model(activations))
    if cut == "":
        return activations

    def replace_output(_, __, output):
        return activations.clone() if isinstance(output, torch.Tensor) else (activations, None)

    with model.get_submodule(cut).register_forward_hook(replace_output):
        return get_logits(model(torch.randn(len(activations), *SHAPE)))


def train_with_hooks(learner, model, cut, prepare_model):
    """Return the `state_dict` after a merged round, in which every node runs the whole model."""
    training, dataset = learner.scenario.training, learner.dataset
    back, *fronts = (prepare_model(copy.deepcopy(model).train()) for _ in range(1 + len(SENSORS)))
    samplers = [BatchSampler(learner.partition.get_clip_indices(each), each) for each in SENSORS]
    front_states = [{} for _ in fronts]
    for _ in range(training.steps_per_round):
        batches = [sampler.draw_batch(training.batch_size) for sampler in samplers]
        outputs = []
        for front, state, batch in zip(fronts, front_states, batches, strict=True):
            activations, buffers = run_to_cut(front, cut, torch.tensor(dataset.train_images[batch]))
            outputs.append(activations)
            state.update(buffers)
        labels = torch.tensor(dataset.train_labels[np.concatenate(batches)]).long()
        functional.cross_entropy(run_from_cut(back, cut, torch.cat(outputs)), labels).backward()
        for node, state in zip([back, *fronts], [{}, *front_states], strict=True):
            for name, value in node.named_parameters():
                if value.grad is not None:
                    scale = training.learning_rate * (1 if node is back else len(fronts))
                    state[name] = value.data.sub_(scale * value.grad)
            node.zero_grad()
    return back.state_dict() | {
        name: sum(state[name] for state in front_states) / len(fronts) for name in front_states[0]
    }


def check_round(learner, train_version, model, cut, prepare_model=lambda model: model):
    initial = learner.parse_initial_tensors()
    model.load_state_dict({name: torch.tensor(value) for name, value in initial.items()})
    actual = parse_tensors(train_version(learner)[0])
    expected = train_with_hooks(learner, model, cut, prepare_model)
    assert actual.keys() == expected.keys()
    assert any(not np.array_equal(actual[name], initial[name]) for name in actual)
    for name, value in expected.items():
        np.testing.assert_allclose(actual[name], value, rtol=1e-3, atol=5e-5, err_msg=name)
    images = learner.dataset.test_images[:8]
    with torch.no_grad():
        logits = get_logits(model.eval()(torch.tensor(images)))
    np.testing.assert_allclose(learner.compute_logits(initial, images), logits, atol=1e-4)


@pytest.mark.parametrize(
    ("name", "cut"),
    [
        *(("ResNet", cut) for cut in (0, "stem", "layer1.0", "layer1.1.act", "layer1", "fc", "")),
        *(("Transformer", cut) for cut in (0, "patches", "layers.0", "layers.1.norm", "head", "")),
        ("create_hooked", "2.0"),
    ],
)
def test_round_equals_pytorch(create_learner, train_version, name, cut):
    model = getattr(module_models, name)(SHAPE, CLASS_COUNT)
    check_round(create_learner(describe_model(name, cut)), train_version, model, cut)


@pytest.mark.parametrize("seed", range(12))
def test_random_model_equals_pytorch_at_a_valid_cut(create_learner, train_version, seed):
    model = module_models.RandomModel(SHAPE, CLASS_COUNT, seed)
    cuts = trace_model(model, SHAPE).list_valid_cuts()
    residuals = [name for name, each in model.named_modules() if vars(each).get("is_residual")]
    assert set(cuts) == {
        name
        for name, module in model.named_modules()
        if name
        and "forward" in vars(type(module)) | vars(type(module).__base__)
        and not isinstance(
            module, torch.nn.ModuleList | torch.nn.ModuleDict | torch.nn.ParameterList
        )
        and not name.startswith(tuple(f"{residual}." for residual in residuals))
    }
    cut = random.Random(seed).choice(cuts[1:-1])
    learner = create_learner(describe_model("RandomModel", cut, seed=seed))
    check_round(learner, train_version, model, cut)


@pytest.mark.parametrize(("cut", "name"), [(0, 0), ("1", "1"), (6, ""), ("", "")])
def test_builtin_model_takes_names_and_baselines(create_learner, train_version, cut, name):
    learner = create_learner({"model.cut": cut})
    children = list_children(learner.scenario.model, SHAPE, CLASS_COUNT)
    model = create_builtin_module(children, learner.parse_initial_tensors())
    check_round(learner, train_version, model, name)


def test_name_of_a_child_equals_its_number(create_learner, train_version, write_model):
    factory = write_model(
        "Sequential(Sequential(Conv2d(2, 2, 1), Tanh()), Flatten(), Linear(240, 5))"
    )
    files = [
        train_version(create_learner({"model.factory": factory, "model.cut": cut}))[0]
        for cut in (1, "0", "0.1")
    ]
    assert files[0] == files[1] == files[2]


def test_address_of_a_replaced_buffer_is_not_mistaken_for_it():
    model = module_models.Transformer(SHAPE, CLASS_COUNT)
    for _ in range(10):
        assert {"patches", "layers.0", "head"} <= set(trace_model(model, SHAPE).list_valid_cuts())


def test_tensors_of_the_outer_module_go_to_the_half_that_uses_them(create_learner):
    model = create_learner(describe_model("Transformer", "layers.0"))._model
    assert {"token", "level", "layers.0.norm.bias"} <= model.front.layout.slices.keys()
    assert {"scale", "layers.1.norm.bias"} <= model.back.layout.slices.keys()


@pytest.mark.parametrize(
    ("name", "cut", "message"),
    [
        (
            "ResNet",
            "layer1.1.conv",
            "'layer1.1.conv'|\"layer1.1.conv\".* the output of layer1.0 crosses",
        ),
        ("ResNet", "layer2.drop", "the output of layer1 crosses"),
        ("ResNet", "pool", "calls it 2 times"),
        ("ResNet", "layer3", "no such submodule; did you mean layer"),
        ("ResNet", 1, 'is a ResNet.* "stem", .*"layer1", .*"fc"'),
        ("Transformer", "layers", "calls it 0 times"),
    ],
)
def test_invalid_cut_is_refused(create_learner, name, cut, message):
    with pytest.raises(InputError, match=message):
        create_learner(describe_model(name, cut))


@pytest.mark.parametrize(
    ("code", "message"),
    [
        ("self.classify(self.first(x)) + x.mean()", "the input crosses"),
        ("x.std() * self.classify(self.first(x))", "the result of std in the outer module crosses"),
        ("self.gain * self.classify(self.first(self.gain * x))", "the tensor gain crosses"),
        ("self.classify(self.first(x)) + self.first.bias.sum()", "the tensor first.bias crosses"),
        ("torch.rand(()) * self.classify(self.first(x))", "the result of rand .* crosses"),
        ("float(x.mean()) + self.classify(self.first(x))", "a value that .* crosses"),
        ("(1 + bool(x.max() > 100)) * self.classify(self.first(x))", "a value that .* crosses"),
        ("[self.classify(self.first(x))] * 2", "must return one float32 tensor"),
        ("self.classify(self.first(x[0])[None].expand(len(x), -1, -1, -1))", "along the first"),
    ],
)
def test_other_value_that_crosses_is_refused(create_learner, code, message):
    with pytest.raises(InputError, match=message):
        create_learner(describe_model("Scripted", "first", code=code))


def test_first_item_of_a_tuple_is_the_logits_whatever_the_others_shapes(create_learner):
    logits = []
    for code in ("self.classify(self.first(x))", "(y := self.classify(self.first(x)), -y)"):
        learner = create_learner(describe_model("Scripted", "first", code=code))
        tensors, clips = learner.parse_initial_tensors(), learner.dataset.test_images[:4]
        logits.append(learner.compute_logits(tensors, clips).tolist())
    assert logits[0] == logits[1]


@pytest.mark.parametrize(
    ("name", "code", "message"),
    [
        ("Flagged", "0", "the variable 'is_loud' of Flagged.forward.* crosses"),
        ("AttributeFlagged", "0", "the attribute 'head.is_loud' crosses"),
        (
            "Scripted",
            "self.classify((y := self.first(x)) + (x.mean() if y.max() > 100 else 0))",
            "the input crosses",
        ),
    ],
)
def test_value_that_crosses_only_later_ends_the_job(create_learner, name, code, message):
    model = create_learner(describe_model(name, "first", code=code))
    tensors, clips = model.parse_initial_tensors(), model.dataset.test_images[:4]
    model.compute_logits(tensors, clips)
    with pytest.raises(JobError, match=message):
        model.compute_logits(tensors, clips * 1e4)


@pytest.mark.parametrize(
    ("options", "code"),
    [
        ("1, 2", "choice * self.classify(self.first(x))"),
        ("1, 2", "torch.mul(\n other=choice,\n input=self.classify(self.first(x)))"),
        ("self.head, self.other_head", "choice(self.first(x).mean((2, 3)))"),
        ("torch.tanh, torch.relu", "(y := self.classify(self.first(x))) + choice(y)"),
        ("lambda y: y, lambda y: -y", "choice(self.classify(self.first(x)))"),
        ("*[(lambda g: lambda: g)(level > 100)] * 2", "self.classify(self.first(x)) + choice()"),
        ("SimpleNamespace(gain=level > 100)," * 2, "self.classify(self.first(x)) + choice.gain"),
        (
            "SimpleNamespace(gains=[1]), SimpleNamespace(gains=[2])",
            "self.classify(self.first(x)) * choice.gains[0]",
        ),
        ("self.gain, self.other_gain", "self.classify(self.first(x)) * choice"),
        ("torch.tensor(1.0), torch.tensor(2.0)", "self.classify(self.first(x)) * choice"),
    ],
)
def test_choice_of_a_rare_branch_before_the_cut_ends_the_job(create_learner, options, code):
    model = create_learner(describe_model("Selecting", "first", code=code, options=options))
    tensors, clips = model.parse_initial_tensors(), model.dataset.test_images[:4]
    model.compute_logits(tensors, clips)
    with pytest.raises(JobError, match=r"the variable 'choice' .* crosses"):
        model.compute_logits(tensors, clips * 1e4)


@pytest.mark.parametrize(
    "code",
    [
        "2 * self.classify(self.first(choice * x / (1 + level)))",
        "self.classify(self.first(choice * x / (1 + level))) * (level := 2) * level",
    ],
)
def test_variable_that_only_the_front_reads_does_not_cross(create_learner, code):
    model = create_learner(describe_model("Selecting", "first", code=code, options="1, 2"))
    clips = model.dataset.test_images[:4] * 1e4
    module = module_models.Selecting(SHAPE, CLASS_COUNT, code, "1, 2")
    tensors = model.parse_initial_tensors()
    module.load_state_dict({name: torch.tensor(value) for name, value in tensors.items()})
    expected = module(torch.tensor(clips)).detach()
    np.testing.assert_allclose(model.compute_logits(tensors, clips), expected, atol=1e-5)


def test_settings_with_their_own_attribute_lookup_do_not_cross(create_learner):
    code, options = "self.classify(self.first(x)) * choice.gain", "*[Settings(gain=2)] * 2"
    model = create_learner(describe_model("Selecting", "first", code=code, options=options))
    assert model.compute_logits(model.parse_initial_tensors(), model.dataset.test_images[:4]).all()


@pytest.mark.parametrize(
    ("statement", "code", "name"),
    [
        ("self.gains = [gain]", "self.gains[0]", "gains"),
        ("if gain > 1: self.gains = [2]", "self.gains[0]", "gains"),
        ("self.gains[0] = gain", "self.gains[0]", "gains"),
        ("self.stored = [gain]", "self.get_gain()", "stored"),
        ("self.head.table = {'a': (gain,)}", "getattr(self.head, 'table')['a'][0]", "head.table"),
        ("self.scale = torch.tensor(gain)", "self.scale", "scale"),
        ("self.scale.fill_(gain)", "self.scale", "scale"),
        ("self.box = SimpleNamespace(inner=Slotted([gain]))", "self.box.inner.gains[0]", "box"),
        ("self.pick = [min, max][gain - 1]", "self.pick(1, 2)", "pick"),
        ("CONTEXT.gains = [gain]", "CONTEXT.gains[0]", "CONTEXT"),
        ("self.leak.negative_slope = gain", "self.leak(-torch.ones(()))", "leak.negative_slope"),
        ("self.leak.train(gain > 1)", "(1 + self.leak.training)", "leak.training"),
        ("self.gain_1 = gain", "getattr(self, f'gain_{len([0])}')", "gain_1"),
    ],
)
def test_attribute_that_a_rare_branch_stores_ends_the_job(create_learner, statement, code, name):
    model = create_learner(describe_model("Storing", "first", statement=statement, code=code))
    tensors, clips = model.parse_initial_tensors(), model.dataset.test_images[:4]
    model.compute_logits(tensors, clips)
    with pytest.raises(JobError, match=f"'{name}' .*crosses"):
        model.compute_logits(tensors, clips * 1e4)


@pytest.mark.parametrize(
    "statement",
    [
        "self.outputs = []; self.outputs.append(gain)",
        "self.outputs = {}; self.outputs[0] = gain",
        "self.outputs = [x, gain]",
    ],
)
def test_attribute_that_is_only_written_does_not_cross(create_learner, statement):
    arguments = {"statement": statement, "code": "self.gains[0]"}
    model = create_learner(describe_model("Storing", "first", **arguments))
    clips = model.dataset.test_images[:4] * 1e4
    assert model.compute_logits(model.parse_initial_tensors(), clips).all()


@pytest.mark.parametrize("code", ["self.gate.gains[0]", "self.gate.get_gain()"])
def test_attribute_that_an_omitted_submodule_stores_ends_the_job(create_learner, code):
    model = create_learner(describe_model("Gated", "first", code=code))
    tensors, clips = model.parse_initial_tensors(), model.dataset.test_images[:4]
    model.compute_logits(tensors, clips)
    with pytest.raises(JobError, match=r"the attribute 'gate\.gains' crosses"):
        model.compute_logits(tensors, clips * 1e4)


def test_attribute_that_only_its_submodule_loads_does_not_cross(create_learner):
    model = create_learner(describe_model("Gated", "first", code="1"))
    clips = model.dataset.test_images[:4] * 1e4
    assert model.compute_logits(model.parse_initial_tensors(), clips).all()


@pytest.mark.parametrize(
    "is_rare", ["len(x[x > 100])", "len((x > 100).nonzero())", "len(x.clamp(min=100).unique()) > 1"]
)
def test_shape_that_depends_on_the_clips_ends_the_job(create_learner, is_rare):
    model = create_learner(describe_model("Reading", "first", is_rare=is_rare))
    tensors, clips = model.parse_initial_tensors(), model.dataset.test_images[:4]
    model.compute_logits(tensors, clips)
    with pytest.raises(JobError, match=r"the variable 'gain' .* crosses"):
        model.compute_logits(tensors, clips * 1e4)


@pytest.mark.parametrize(
    "draw", ["torch.rand(1).tolist()[0]", "torch.rand(1).numpy()[0]", "random.random()"]
)
def test_each_rare_draw_of_either_half_is_noticed(draw):
    model = module_models.Reading(SHAPE, CLASS_COUNT, f"{draw} < 0.2")
    [(_, front)], [(_, back)] = divide_model(model, "first", SHAPE)
    rare_count = 0
    for seed in range(20):
        seed_generators(seed)
        rare_count += (is_rare := eval(draw) < 0.2)
        for half, shape in ((front, SHAPE), (back, (3, 10, 8))):
            seed_generators(seed)
            with pytest.raises(CrossingError) if is_rare else contextlib.nullcontext():
                half(torch.ones(2, *shape))
    assert 0 < rare_count < 20


@pytest.mark.parametrize("has_hook", [False, True])
def test_collected_outputs_do_not_cross(create_learner, train_version, has_hook):
    arguments = {"code": "len(outputs)", "has_hook": has_hook}
    learner = create_learner(describe_model("Collecting", "layers.1", **arguments))
    model = module_models.Collecting(SHAPE, CLASS_COUNT, **arguments)
    check_round(learner, train_version, model, "layers.1")


def test_collected_output_that_a_rare_branch_uses_ends_the_job(create_learner):
    code = "outputs[0].mean() if x.max() > 100 else 0"
    model = create_learner(describe_model("Collecting", "first", code=code, has_hook=False))
    tensors, clips = model.parse_initial_tensors(), model.dataset.test_images[:4]
    model.compute_logits(tensors, clips)
    with pytest.raises(JobError, match="crosses"):
        model.compute_logits(tensors, clips * 1e4)


def test_torchscript_layer_trains_beside_a_python_draw(create_learner, train_version):
    learner = create_learner(describe_model("PartlyScripted", "second"))
    model = module_models.PartlyScripted(SHAPE, CLASS_COUNT)
    model.first = torch.nn.Conv2d(SHAPE[0], 3, 3)
    check_round(learner, train_version, model, "second")


def test_stored_tensor_with_the_name_of_a_loaded_attribute_does_not_cross(
    create_learner, train_version
):
    learner = create_learner(describe_model("Inspecting", "first"))
    check_round(learner, train_version, module_models.Inspecting(SHAPE, CLASS_COUNT), "first")


TIMED_MODEL = """
import time, torch
from torch import nn

class Timed(nn.Sequential):
    def __init__(self, shape, count):
        super().__init__(nn.Flatten(), nn.Linear(240, count))

    def forward(self, clips):
        start = {start}
        logits = self[1](self[0](clips))
        print(logits.tolist(), time.perf_counter() - {stored})
        return logits
"""


def create_timed_learner(create_learner, tmp_path, start, stored="start"):
    (path := tmp_path / "model.py").write_text(TIMED_MODEL.format(start=start, stored=stored))
    return create_learner({"model.factory": f"{path}:Timed", "model.cut": "0"})


@pytest.mark.parametrize(
    ("start", "stored"),
    [
        ("time.perf_counter()", "start"),
        ("time.time_ns()", "start"),
        ("time.process_time()", "start"),
        ("[time.time(), float(torch.rand(1)) > 2]", "start[0]"),
    ],
)
def test_timer_beside_a_read_after_the_cut_does_not_cross(
    create_learner, train_version, tmp_path, start, stored
):
    train_version(create_timed_learner(create_learner, tmp_path, start, stored))


def test_time_that_a_rare_branch_changes_crosses(create_learner, tmp_path):
    model = create_timed_learner(
        create_learner, tmp_path, "time.time() - 9 * bool(clips.max() > 100)"
    )
    tensors, clips = model.parse_initial_tensors(), model.dataset.test_images[:4]
    model.compute_logits(tensors, clips)
    with pytest.raises(JobError, match=r"the variable 'start' .* crosses"):
        model.compute_logits(tensors, clips * 1e4)
