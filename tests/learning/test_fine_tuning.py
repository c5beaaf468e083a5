"""`model.frozen` and `model.initial_weights_exclude`, and the cuts that `plan` lists."""

import numpy as np
import pytest
import safetensors.torch
import torch
from tests.experiment.studies import TINY_SCENARIO
from tests.learning import module_models
from tests.learning.test_named_cuts import CLASS_COUNT, SHAPE, check_round, describe_model

import orbitsplit
from orbitsplit.backends.recovery import recover_versions
from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.preview.text import format_preview
from orbitsplit.learning.layout import parse_tensors
from orbitsplit.learning.models.architecture import draw_initial_tensors, list_children
from orbitsplit.learning.models.cut_costs import list_builtin_cuts
from orbitsplit.learning.models.torch_cut_costs import list_module_cuts
from orbitsplit.learning.models.torch_model import create_builtin_module
from orbitsplit.scenario.sections.learning import Model


def freeze_modules(names):
    def prepare_model(model):
        for name in names:
            if name in dict(model.named_parameters()):
                model.get_parameter(name).requires_grad = False
            else:
                model.get_submodule(name).requires_grad_(False).eval()
        return model

    return prepare_model


def count_values(model, names):
    prefixes = tuple(f"{name}." for name in names)
    state = model.state_dict()
    return sum(
        value.numel() for name, value in state.items() if not f"{name}.".startswith(prefixes)
    )


@pytest.mark.parametrize(
    ("name", "cut", "patterns", "names"),
    [
        ("ResNet", "layer1", ["stem", "layer1"], None),
        ("ResNet", "layer1.0", ["layer?"], ["layer1", "layer2"]),
        ("ResNet", "stem", ["*.norm"], ["layer1.0.norm", "layer1.1.norm", "layer2.norm"]),
        ("ResNet", "stem", ["*.norm.*"], ["layer1.0.norm", "layer1.1.norm", "layer2.norm"]),
        ("Transformer", "layers.0", ["token", "patches.bias", "head"], None),
    ],
)
def test_frozen_modules_equal_pytorch_and_cost_no_payload(
    create_learner, train_version, name, cut, patterns, names
):
    learner = create_learner(describe_model(name, cut) | {"model.frozen": patterns})
    model = getattr(module_models, name)(SHAPE, CLASS_COUNT)
    check_round(learner, train_version, model, cut, freeze_modules(names or patterns))
    assert learner.value_count == count_values(model, names or patterns)


@pytest.mark.parametrize("is_omitted", [True, False])
@pytest.mark.parametrize("names", [["0"], ["1"], ["0", "1", "3.bias"], ["0.0.weight", "5"]])
def test_frozen_builtin_layers_equal_pytorch(create_learner, train_version, names, is_omitted):
    learner = create_learner({"model.frozen": names, "model.omit_frozen_parameters": is_omitted})
    children = list_children(learner.scenario.model, SHAPE, CLASS_COUNT)
    model = create_builtin_module(children, learner.parse_initial_tensors())
    check_round(learner, train_version, model, "0", freeze_modules(names))
    assert learner.value_count == count_values(model, names * is_omitted)


@pytest.mark.parametrize("model", [{}, describe_model("ResNet", "stem")], ids=["builtin", "module"])
@pytest.mark.parametrize(
    ("pattern", "message"), [("steam", '"steam", which names no'), ("*", "no trainable parameter")]
)
def test_invalid_frozen_name_is_refused(create_learner, model, pattern, message):
    with pytest.raises(InputError, match=message):
        create_learner(model | {"model.frozen": [pattern]})


def test_frozen_statistics_are_constant_while_the_scale_trains(create_learner, train_version):
    learner = create_learner(describe_model("ResNet", "stem") | {"model.frozen": ["*.running_*"]})
    initial, trained = learner.parse_initial_tensors(), parse_tensors(train_version(learner)[0])
    for key in ("running_mean", "running_var", "weight"):
        name = f"layer2.norm.{key}"
        assert np.array_equal(initial[name], trained[name]) == (key != "weight")


@pytest.mark.parametrize(
    ("name", "cut", "pattern"),
    [("ResNet", "stem", "layer2.norm.running_mean"), ("Transformer", "layers.0", "level")],
)
def test_frozen_buffer_that_training_changes_is_refused(create_learner, name, cut, pattern):
    with pytest.raises(InputError, match=f"the buffer {pattern}, but training changes it"):
        create_learner(describe_model(name, cut) | {"model.frozen": [pattern]})


def test_stored_job_keeps_the_payload_of_its_frozen_pattern(create_learner):
    settings = describe_model("ResNet", "stem") | {"model.frozen": ["layer2.norm.*"]}
    learner = create_learner(settings | {"runtime.learning_format": 5})
    assert learner.version_format.frozen_names == ["layer2.norm.bias", "layer2.norm.weight"]


@pytest.fixture
def pretrained_state(tmp_path):
    model = module_models.ResNet(SHAPE, 9)
    model(torch.randn(4, *SHAPE))
    safetensors.torch.save_file(model.state_dict(), tmp_path / "weights.safetensors")
    return model.state_dict()


@pytest.mark.parametrize("head_name", ["fc", "classifier", None])
def test_weights_load_without_the_head(create_learner, tmp_path, pretrained_state, head_name):
    state = {
        name.replace("fc", head_name or ""): value
        for name, value in pretrained_state.items()
        if head_name or "fc" not in name
    }
    safetensors.torch.save_file(state, path := tmp_path / "weights.safetensors")
    settings = describe_model("ResNet", "layer1")
    own_tensors = create_learner(settings).parse_initial_tensors()
    settings["model.initial_weights_path"] = str(path)
    with pytest.raises(InputError, match=r"fc\.weight.* model\.initial_weights_exclude"):
        create_learner(settings)
    settings["model.initial_weights_exclude"] = ["fc", head_name or "fc"]
    for name, value in create_learner(settings).parse_initial_tensors().items():
        assert np.array_equal(value, (own_tensors if "fc" in name else pretrained_state)[name])


def test_other_classes_need_the_head_excluded(create_learner, tmp_path):
    state = module_models.ResNet(SHAPE, CLASS_COUNT).state_dict()
    safetensors.torch.save_file(state, path := tmp_path / "weights.safetensors")
    settings = describe_model("ResNet", "layer1") | {
        "model.initial_weights_path": str(path),
        "model.initial_origin.class_names": list("abcde"),
    }
    create_learner(settings | {"model.initial_weights_exclude": ["fc"]})
    with pytest.raises(InputError, match="was trained on 5 classes such as 'a'"):
        create_learner(settings | {"model.initial_weights_exclude": ["stem"]})


def test_job_keeps_frozen_statistics(tmp_path):
    model = module_models.ResNet((1, 12, 12), 9)
    model(torch.randn(4, 1, 12, 12))
    safetensors.torch.save_file(model.state_dict(), path := tmp_path / "weights.safetensors")
    overrides = describe_model("ResNet", "layer1.0") | {
        "model.frozen": ["stem", "layer1"],
        "model.initial_weights_path": str(path),
        "model.initial_weights_exclude": ["fc"],
        "record.payloads": True,
    }
    run = orbitsplit.run_job(TINY_SCENARIO, tmp_path / "run", overrides=overrides, report=False)
    assert run.verdict.passed, run.verdict.format_text()
    final = safetensors.torch.load_file(run.get_version_path(4))
    module_models.ResNet((1, 12, 12), 4).load_state_dict(final, strict=True)
    for name, value in model.state_dict().items():
        if name != "layer2.conv.bias":  # It has no gradient before BatchNorm.
            assert torch.equal(final[name], value) == name.startswith(("stem", "layer1")), name
    payload = safetensors.torch.load_file(next((run.path / "payloads").glob("relay*")))
    assert {name.split(".")[0] for name in payload} == {"layer2", "fc"}
    recover_versions(run.path, tmp_path / "recovered")
    recovered = next((tmp_path / "recovered").rglob("000004.safetensors"))
    assert recovered.read_bytes() == run.get_version_path(4).read_bytes()
    loaded = run.load_model().train()
    assert loaded.layer1.training
    assert loaded.stem.weight.requires_grad


@pytest.mark.parametrize("names", [[], ["0.0.weight", "0.0.bias"], ["1.0.weight", "3.weight"]])
def test_costs_of_the_builtin_model_equal_those_in_pytorch(names):
    settings = Model(conv_channels=(4, 6), hidden_units=(7, 3))
    children = list_children(settings, SHAPE, CLASS_COUNT)
    model = create_builtin_module(children, draw_initial_tensors(children, settings, 0))
    costs = list_module_cuts(freeze_modules(names)(model), np.ones((4, *SHAPE), np.float32), names)
    expected = [cost for cost in costs if isinstance(cost.cut, int)]
    assert list_builtin_cuts(children, 4, names, names) == expected


@pytest.mark.parametrize("frozen", [{}, {"model.frozen": ["stem", "layer1.0"]}])
def test_plan_lists_the_cuts_with_the_costs_of_their_jobs(frozen):
    def plan_cut(cut):
        return orbitsplit.plan_job(TINY_SCENARIO, overrides=describe_model("ResNet", cut) | frozen)

    plan = plan_cut("layer1.0")
    cuts = {entry["cut"]: entry for entry in plan["cuts"]}
    assert list(cuts) == [
        *(0, "stem", "layer1.0.act", "layer1.0", "layer1.1.act", "layer1.1", "layer1"),
        *("layer2.act", "layer2", "fc", ""),
    ]
    for each in (plan, plan_cut("")):
        entry = cuts[each["model"]["cut"]]
        for key in ("activation_shape", "front_value_count", "front_flops_per_clip"):
            assert entry[key] == pytest.approx(each["model"][key], rel=0.01)
        assert entry["step_uplink_bytes"] == each["bytes"]["step_uplink"]
        assert 6 * 3 * entry["round_bytes"] == each["bytes"]["sensor_tier_per_version"]
    memory = [entry["sensor_memory_bytes"] for entry in plan["cuts"]]
    assert memory == sorted(memory)
    assert '"layer1" ' in format_preview(plan)


def test_plan_warns_if_the_trace_fails(write_model):
    definitions = """
        class Even(Module):
            def forward(self, x):
                assert len(x) % 2 == 0
                return x.flatten(1)
        """
    factory = write_model("Sequential(Even(), Linear(144, 4))", definitions)
    plan = orbitsplit.plan_job(TINY_SCENARIO, overrides={"model.factory": factory})
    assert plan["cuts"] == []
    assert "the valid cuts cannot be listed" in format_preview(plan)
