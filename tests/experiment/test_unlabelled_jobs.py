"""Jobs with unlabelled clips: their times, bytes and energy, and their other features."""

import csv
from pathlib import Path

import numpy as np
import pytest
from tests.experiment.test_typed_jobs import RELAY_SPEED, STEP_FLOPS, TYPED, list_digests, run_job

import orbitsplit
from orbitsplit.errors import InputError
from orbitsplit.records import events
from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.world import build_world

TESTS = Path(__file__).parents[1]
TINY = TESTS / "scenarios/tiny.toml"
HIDDEN = {"data.labelled_fraction": 0.3}
FIXMATCH = HIDDEN | {
    "training.algorithm_factory": f"{TESTS.parent}/examples/fixmatch.py:FixMatch",
    "training.algorithm_arguments.threshold": 0.5,
}
VIEW_MODEL = {
    "model.factory": f"{TESTS}/oracle/view_models.py:Model",
    "model.arguments.kind": "tuple",
    "model.cut": "norm",
}
SEASONS = {"data.seasons": [{"species": [0], "end_utc": "2027-01-01T00:20:00Z"}]}


def write_data(path, change_labels=lambda labels: labels, is_multilabel=False):
    dataset = build_world(load_scenario(TINY)).dataset
    labels = [dataset.train_labels, dataset.test_labels]
    if is_multilabel:
        labels = [np.eye(4, dtype=int)[each] | np.eye(4, dtype=int)[each // 2] for each in labels]
    images = {"train_images": dataset.train_images, "test_images": dataset.test_images}
    np.savez(path, train_labels=change_labels(labels[0].copy()), test_labels=labels[1], **images)
    return {"data.path": str(path)}


def list_metrics(run):
    return [{key: str(row[key]) for key in row if "wall" not in key} for row in run.metrics]


def write_algorithm(directory, body):
    (directory / "code").mkdir()
    (directory / "code/own.py").write_text(f"class Own:\n    {body}\n")
    return HIDDEN | {"training.algorithm_factory": f"{directory}/code/own.py:Own"}


@pytest.fixture(scope="module")
def fixmatch_run(tmp_path_factory):
    return run_job(tmp_path_factory.mktemp("fixmatch") / "run", FIXMATCH | RELAY_SPEED, report=True)


def test_times_equal_a_calculation_by_hand(fixmatch_run):
    """Each message ends at a slot of 0.5 s. Two views take 8 s, 2 s, and 2 s on the relay.

    First type, at 4 kbit/s: front 0.416 s, activations 8 + 9.44 s, gradient 2 + 9.312 s.
    Second type, at 2 kbit/s: front 5.568 s, activations 2 + 9.664 s, gradient 2 + 9.408 s.
    """
    rows = list(fixmatch_run.read_history())
    start_us = next(r.time_us for r in rows if type(r) is events.TrainingStarted and not r.relay)

    def list_times_s(row_type, name, index):
        own = [r for r in rows if isinstance(r, row_type) and getattr(r, name) == index]
        return [(row.time_us - start_us) / 1e6 for row in own if row.base_version == 0]

    assert list_times_s(events.StepSent, "sensor", 0) == [0.5, 18 + 11.5]
    assert list_times_s(events.StepSent, "sensor", 3) == [6, 18 + 11.5]
    assert list_times_s(events.GradientsSent, "relay", 0) == [18, 29.5 + 17.5]
    assert list_times_s(events.TrainingFinished, "relay", 0) == [47 + 11.5 + 6]


def test_bytes_and_energy_equal_a_calculation_by_hand(fixmatch_run):
    """A header has 48 bytes. A step has 2 views of 4 clips, and 4 rows of 4 float32 targets."""
    summary, rows = fixmatch_run.summary, fixmatch_run.read_history()
    finished = [row for row in rows if isinstance(row, events.TrainingFinished)]
    round_count = sum(row.time_us <= summary["stop_time_s"] * 1e6 for row in finished)
    merged_count = sum(len(manifest["contributions"]) for manifest in fixmatch_run.manifests)
    assert round_count >= 18
    planned = orbitsplit.plan_job(TYPED, overrides=FIXMATCH)
    for cut, name, count, value_count, weight_count in [
        (1, "first", 3, 144, 40),
        (2, "second", 1, 72, 336),
    ]:
        received = 2 * (48 + 2 * 4 * 4 * value_count) + 48 + 4 * weight_count
        sent = received + 2 * 4 * 4 * 4
        round_nj = 8 * (1000 * sent + 200 * received) + 2 * 2 * STEP_FLOPS[cut - 1]
        assert summary["sensor_types"][name] == {
            "cut": cut,
            "sensor_count": 6 * count,
            "trained_clip_count": merged_count * count * 2 * 4,
            "uplink_byte_count": round_count * count * sent,
            "downlink_byte_count": round_count * count * received,
            "energy_j": pytest.approx(round_count * count * round_nj / 1e9),
        }
        assert planned["sensor_types"][name]["round_bytes"] == sent + received
        assert planned["cuts"][cut]["round_bytes"] == sent + received


@pytest.mark.parametrize(
    ("overrides", "is_multilabel"),
    [
        (HIDDEN | {"data.partition": "iid"}, False),
        (FIXMATCH | SEASONS | {"data.partition": "iid", "data.zipf_exponent": 1}, False),
        (FIXMATCH | {"data.partition_path": "", "model.local": ["3"]}, False),
        (FIXMATCH | {"data.partition_path": "", "training.scheme": "central"}, False),
        (HIDDEN | {"training.algorithm_factory": "Views", "data.partition": "iid"}, True),
    ],
)
def test_hidden_labels_change_no_digest_and_no_metric(tmp_path, overrides, is_multilabel):
    """The hidden labels are first permuted, and then all replaced by -1 in the file."""
    overrides = overrides | {"stop.max_versions": 2}
    if "data.partition_path" in overrides:
        rows = [f"{clip % 48},{clip}\n" for clip in range(160)]
        (path := tmp_path / "partition.csv").write_text("sensor,clip_index\n" + "".join(rows))
        overrides["data.partition_path"] = str(path)
    if is_multilabel:
        overrides["training.algorithm_factory"] = f"{TESTS}/oracle/view_models.py:Views"
    is_hidden = ~build_world(load_scenario(TINY, HIDDEN)).partition.is_labelled

    def permute_labels(labels):
        labels[is_hidden] = np.random.default_rng(0).permutation(labels[is_hidden])
        return labels

    def remove_labels(labels):
        labels[is_hidden] = -1
        return labels

    results = []
    for index, change in enumerate([np.copy, permute_labels, remove_labels]):
        data = write_data(tmp_path / f"{index}.npz", change, is_multilabel)
        data |= {"data.labelled_fraction": 1} if change is remove_labels else {}
        run = run_job(tmp_path / str(index), overrides | data, TINY)
        scores = orbitsplit.evaluate_run(run.path, split="train", relay=0)
        assert scores["clip_count"] == (~is_hidden).sum()
        results.append((list_digests(run), list_metrics(run), run.info["class_holders"], scores))
    assert results[0] == results[1] == results[2]


@pytest.mark.parametrize(
    "overrides", [{}, {"round.commit_rule": "all", "training.local_epochs": 1}]
)
def test_sensors_without_a_labelled_clip_do_not_train(tmp_path, overrides):
    """That equals a partition without the unlabelled clips, also where a whole relay has none."""
    hidden = overrides | {"data.labelled_fraction": 0.03}
    world, whole = (build_world(load_scenario(TINY, each)) for each in (hidden, overrides))
    assert world.learner.fused_front and world.learner.back_plan
    rows = [
        (sensor, clip)
        for sensor in range(48)
        for clip in whole.partition.get_clip_indices(sensor).tolist()
        if world.partition.is_labelled[clip]
    ]
    assert rows == [(s, c) for s in range(48) for c in world.partition.get_clip_indices(s).tolist()]
    run, holders = run_job(tmp_path / "run", hidden, TINY), {sensor for sensor, _ in rows}
    assert 0 < len({sensor // 8 for sensor in holders}) < 6
    assert {r.sensor for r in run.read_history() if isinstance(r, events.StepSent)} <= holders
    assert run.summary["version_count"] == 4
    assert sum(sum(item["region_clip_counts"]) for item in run.info["class_holders"]) == len(rows)


FIELD = FIXMATCH | {
    "training.activation_bits": 8,
    "training.sensors_per_round": 3,
    "training.scheme": "splitfed_v1",
    "links.loss_fraction": 0.05,
    "mobility": {"mobile_fraction": 0.5, "mean_dwell_s": 100},
    "faults": [{"kind": "label_flip", "targets": ["relay-1"], "at_s": 0}],
}


def test_processes_and_an_extension_change_no_result(tmp_path):
    whole = run_job(tmp_path / "whole", FIELD | SEASONS)
    run_job(tmp_path / "parts", FIELD | SEASONS | {"stop.max_versions": 2}, process_limit=4)
    parts = run_job(tmp_path / "parts", FIELD | SEASONS, process_limit=4, resume=True)
    assert list_digests(whole) == list_digests(parts)


def test_fork_can_change_the_views_but_not_the_drawn_clips(tmp_path, fixmatch_run):
    options = {"fork": fixmatch_run.path, "at_version": 2}
    single = write_algorithm(tmp_path, "uses_unlabelled_clips = True")
    run = run_job(tmp_path / "fork", single | RELAY_SPEED, **options)
    assert list_digests(run)[:3] == list_digests(fixmatch_run)[:3]
    sizes = run.info["sensor_types"][0]["step_message_byte_counts"]
    assert [phase["activations"] for phase in sizes] == [4720, 48 + 16 * 144 + 8]
    with pytest.raises(InputError, match="a fork must keep uses_unlabelled_clips"):
        run_job(tmp_path / "other", HIDDEN | RELAY_SPEED, **options)


def test_sweep_varies_the_labelled_fraction(tmp_path):
    """Its jobs share one data set and their workers, and each hides its own labels."""
    (tmp_path / "sweep.toml").write_text(
        f'base = "{TINY}"\nstop.max_versions = 2\n'
        '[grid]\n"data.labelled_fraction" = [0.3, 1.0]\n"training.learning_rate" = [0.05, 0.04]\n'
    )
    orbitsplit.run_sweep(tmp_path / "sweep.toml", tmp_path / "sweep")
    with (tmp_path / "sweep/results.csv").open() as stream:
        digests = {row["final_digest"] for row in csv.DictReader(stream)}
    assert len(digests) == 4
    for name, overrides in {"hidden": HIDDEN, "whole": {}}.items():
        run = run_job(tmp_path / name, overrides | {"stop.max_versions": 2}, TINY)
        assert run.summary["final_digest"] in digests


def test_algorithm_can_train_without_any_label(tmp_path):
    overrides = {
        "data.labelled_fraction": 0,
        "training.algorithm_factory": f"{TESTS}/oracle/view_models.py:Consistency",
    }
    run = run_job(tmp_path / "run", overrides | VIEW_MODEL, TINY, report=True)
    first, last = (run.load_version(number)["projection.weight"] for number in (0, 4))
    assert not np.array_equal(first, last)
    assert (
        orbitsplit.plan_job(TINY, overrides=overrides | VIEW_MODEL)["skew"]["relay_distance"] == 0
    )


AUGMENT = "def augment_batch(self, clips, targets, context):\n        return "
LOSS = "def compute_loss(self, logits, targets, context):\n        return "


@pytest.mark.parametrize(
    ("body", "overrides", "message"),
    [
        (LOSS + "logits.sum()", {"data.labelled_fraction": 0}, "no sensor holds a labelled clip"),
        ("uses_unlabeled_clips = True", {}, "rename it to uses_unlabelled_clips"),
        ("uses_unlabelled_clips = 'no'", {}, "is a str, expected True or False"),
        (AUGMENT + "(clips, clips[1:]), targets", {}, r"clips has shape \(3, 1, 12, 12\)"),
        (AUGMENT + "(), targets", {}, "has 0 views, expected 1 to 16"),
        (AUGMENT + "clips, context.outputs", {}, "only in compute_loss"),
        (
            LOSS + "context.outputs[0].sum()",
            VIEW_MODEL | {"model.cut": ""},
            "only its logits cross",
        ),
    ],
)
def test_invalid_algorithm_is_refused(tmp_path, body, overrides, message):
    with pytest.raises(InputError, match=message):
        build_world(load_scenario(TINY, write_algorithm(tmp_path, body) | overrides))


def test_changed_view_count_fails_the_job(tmp_path):
    overrides = write_algorithm(
        tmp_path, AUGMENT + "(clips,) * (1 + context.base_version), targets"
    )
    result = orbitsplit.run_job(TINY, tmp_path / "run", overrides=overrides, process_limit=1)
    assert "a tuple of 2 views, but that of the first batch had" in result.summary["reason"]


def test_views_count_towards_a_types_memory():
    needed = orbitsplit.plan_job(TYPED)["cuts"][1]["sensor_memory_bytes"]
    build_world(load_scenario(TYPED, limit := {"sensors.types.0.memory_bytes": needed}))
    with pytest.raises(InputError, match="does not fit"):
        build_world(load_scenario(TYPED, limit | FIXMATCH))


SKIPPING_MODEL = """
from torch import nn

class Model(nn.Module):
    def __init__(self, input_shape, class_count):
        super().__init__()
        self.first, self.second = nn.Linear(144, 8), nn.Linear(8, 8)
        self.head = nn.Linear(8, class_count)

    def forward(self, clips):
        early = self.first(clips.flatten(1))
        late = self.second(early.tanh())
        return {"logits": self.head(late), "early": early, "late": late}
"""


def test_only_an_output_of_the_sensors_layers_is_refused(tmp_path):
    def build_job(key):
        (tmp_path / key).mkdir()
        overrides = write_algorithm(tmp_path / key, LOSS + f"context.outputs[{key!r}].sum()")
        (path := tmp_path / key / "code/model.py").write_text(SKIPPING_MODEL)
        model = {"model.factory": f"{path}:Model", "model.cut": "second"}
        return build_world(load_scenario(TINY, overrides | model))

    assert build_job("late").learner.describe_model()["back_stages"] == ["torch"]
    with pytest.raises(InputError, match="the output of first crosses"):
        build_job("early")


def test_users_codec_gets_all_views_as_one_tensor():
    codec = {"training.activation_codec_factory": f"{TESTS}/oracle/typed_models.py:RowCodec"}
    single, double = (
        build_world(load_scenario(TYPED, codec | each)).learner for each in ({}, FIXMATCH)
    )
    for first, second in zip(single.sensor_costs, double.sensor_costs, strict=True):
        assert second.activation_byte_count == 2 * first.activation_byte_count - 4  # a header
