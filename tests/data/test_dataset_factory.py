"""A PyTorch data set gives the results of the same clips as arrays."""

import shutil

import numpy as np
import onnxruntime
import pytest
from tests.data.array_studies import ARRAYS, write_arrays, write_factory_study
from tests.experiment.studies import (
    extend_study,
    get_digest,
    list_input_names,
    run_study,
    sweep_study,
    write_files,
    write_study,
)

from orbitsplit import InputError, evaluate_run, export_run, verify_run

pytest.importorskip("torch")

CLIP_FILE_FACTORY = """
import os
import numpy as np

class Clips:
    def __init__(self, indices):
        self.indices = indices

    def __len__(self):
        return len(self.indices)

    def __getitem__(self, position):
        clip = np.load(f"clips/{{self.indices[position]}}.npy")
        return clip * float(os.environ.get("GAIN", 1)), position % 4

ORDER = {top_level}

def create():
    order = {order}
    return {{"train": Clips(order[:280]), "test": Clips(order[280:])}}
"""


POOLING_MODEL = """
from torch import nn

def create(shape, class_count):  # It accepts clips of any size.
    layers = nn.Conv2d(1, 4, 3), nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(4, class_count)
    return nn.Sequential(*layers)
"""


def write_clip_file_study(directory, top_level="np.arange(320)", order="ORDER"):
    write_arrays(directory / "clips", dict(enumerate(ARRAYS["train_images"])))
    files = {"clips.py": CLIP_FILE_FACTORY.format(top_level=top_level, order=order)}
    return write_study(directory, 'data.factory = "clips.py:create"\n', files)


def test_data_set_equals_its_arrays(tmp_path):
    write_arrays(tmp_path / "arrays/calls")
    arrays = write_study(tmp_path / "arrays", 'data.path = "calls"', {})
    expected = run_study(arrays, overrides={"stop.max_versions": 3})
    study = write_factory_study(tmp_path / "study")
    assert list_input_names(run_study(study, process_limit=4)) == ["clips.py"]
    assert get_digest(extend_study(study)) == get_digest(expected)
    moved = shutil.move(study, tmp_path / "moved")
    (moved / "clips.py").unlink()
    assert verify_run(moved / "run").passed
    assert evaluate_run(moved / "run") == evaluate_run(expected)


def test_export_takes_the_clips_of_the_data_set_even_if_its_files_are_gone(tmp_path):
    study = write_files(write_factory_study(tmp_path), {"model.py": POOLING_MODEL})
    run = run_study(study, overrides={"model.factory": f"{study}/model.py:create"})
    for name in ("present", "absent"):
        export_run(run, tmp_path / name)
        session = onnxruntime.InferenceSession(tmp_path / name / "model.onnx")
        assert session.get_inputs()[0].shape[1:] == [1, 12, 12]
        shutil.rmtree(study / "recordings", ignore_errors=True)


def test_changed_recording_is_refused(tmp_path):
    run_study(study := write_factory_study(tmp_path))
    with (study / "recordings/train.bin").open("r+b") as stream:
        stream.write(b"\x01\x02\x03")
    with pytest.raises(InputError, match=r"data\.root_path = .* has changed"):
        extend_study(study)
    with pytest.raises(InputError, match="recordings is absent or has changed"):
        evaluate_run(study / "run")


def test_sweep_converts_the_data_of_each_argument(tmp_path):
    result = 'dict(zip(["Train", "val"], torch.utils.data.random_split(train, [0.5 + gain / 10, 0.5 - gain / 10])), test=test, class_names="abcd")'
    study = write_factory_study(tmp_path, result=result)
    grid = 'base = "scenario.toml"\n[grid]\n"data.arguments.gain" = [1, 2]\n'
    sweep_study(write_files(study, {"sweep.toml": grid}), process_limit=None)
    runs = [run_study(study, f"run{n}", overrides={"data.arguments.gain": n}) for n in (1, 2)]
    assert runs[0].info["class_names"] == list("abcd")
    digests = set(map(get_digest, runs))
    assert len(digests) == 2
    assert all(digest in (study / "out/results.csv").read_text() for digest in digests)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"item": "clip.flip(2) if torch.rand(1) < 0.5 else clip, label"}, "between two reads"),
        (
            {"item": "clip[:, : 12 - (index == 300)], label"},
            r"item 300 of 'train' has a uint8 clip",
        ),
        ({"item": "{'clip': clip, 'label': label}"}, "expected a pair of clip and label, not dict"),
        ({"item": "clip, 'owl'"}, "expected numbers"),
        ({"item": "clip, label + 0 // (index - 290)"}, "item 290 of 'train': ZeroDivisionError"),
        ({"result": "train"}, "expected a dict of data sets by split"),
        ({"result": "{'train': train, 'unseen': test}"}, "the key 'unseen' is unknown"),
        ({"result": "{'train': train}"}, "expected the keys 'train' and 'test'"),
        (
            {
                "result": "[setattr(train, 'classes', 'abcd'), setattr(test, 'classes', 'abd'), dict(train=train, test=test)][2]"
            },
            "`classes` differ",
        ),
    ],
)
def test_invalid_data_set_is_refused(tmp_path, changes, message):
    with pytest.raises(InputError, match=message):
        run_study(write_factory_study(tmp_path, **changes))


def test_files_of_a_shared_conversion_are_inputs_of_each_job(tmp_path):
    study = write_clip_file_study(tmp_path)
    grid = 'base = "scenario.toml"\n[grid]\nseed = [1, 2]\n'
    sweep_study(write_files(study, {"sweep.toml": grid}), process_limit=None)
    np.save(study / "clips/1.npy", ARRAYS["train_images"][2])
    for job in ("seed-1", "seed-2"):
        assert len(list_input_names(study / "out/jobs" / job)) == 320 + 1
        assert evaluate_run(study / "out/jobs" / job, split="train")["clip_count"] == 280
    with pytest.raises(InputError, match=r"1\.npy"):
        sweep_study(study, overrides={"stop.max_versions": 3})


@pytest.mark.parametrize("name", ["top_level", "order"])
def test_unseeded_split_is_refused(tmp_path, name):
    # With one chunk, the process that converts the items also compares them.
    expression = "np.random.default_rng().permutation(320)"
    study = write_clip_file_study(tmp_path, **{name: expression})
    source = (study / "clips.py").read_text()
    (study / "clips.py").write_text(source.replace("280", "200"))
    with pytest.raises(InputError, match="differs between two reads"):
        run_study(study)


def test_later_use_needs_the_same_splits(tmp_path, monkeypatch):
    """The variable stands for the order of a set or of a directory's listing."""
    study = write_clip_file_study(tmp_path, order="np.roll(ORDER, int(os.environ['SHIFT']))")
    monkeypatch.setenv("SHIFT", "0")
    run = run_study(study)
    monkeypatch.setenv("SHIFT", "40")
    for use_run in (lambda: evaluate_run(run), lambda: extend_study(study)):
        with pytest.raises(InputError, match="other clips than at the job's start"):
            use_run()
    monkeypatch.setenv("SHIFT", "0")
    monkeypatch.setenv("GAIN", "1.000001")  # as another CPU rounds
    assert evaluate_run(run)["loss"] == pytest.approx(run.training_metrics[-1]["loss"], 1e-4)
    get_digest(extend_study(study))


LINKED_CLIP_FACTORY = """
import os
import numpy as np

def create(root):
    names = sorted(os.listdir(f"{{root}}/clips"))[:320]
    items = [(np.load(f"{{root}}/clips/{{name}}"), index % 4) for index, name in enumerate(names)]
    {statement}
    return {{"train": items[:280], "test": items[280:]}}
"""


@pytest.mark.parametrize("links_each_file", [False, True])
def test_links_permit_exactly_their_targets(tmp_path, links_each_file):
    archive, study = tmp_path / "archive", tmp_path / "study"
    images = np.resize(ARRAYS["train_images"], (1100, *ARRAYS["train_images"].shape[1:]))
    write_arrays(archive, dict(enumerate(images)))
    (links := study / "recordings/clips").parent.mkdir(parents=True)
    if links_each_file:
        links.mkdir()
        for path in archive.iterdir():
            (links / path.name).symlink_to(path)
    else:
        links.symlink_to(archive)
    settings = 'data.factory = "clips.py:create"\ndata.root_path = "recordings"\n'
    write_study(study, settings, {"clips.py": LINKED_CLIP_FACTORY.format(statement="")})
    assert get_digest(run_study(study))
    if links_each_file:  # No digest covers another file of their directory.
        (archive / "gain.txt").write_text("2")
        shutil.rmtree(study / "run")
        statement = 'open(os.path.realpath(f"{root}/clips/0.npy").replace("0.npy", "gain.txt"))'
        write_files(study, {"clips.py": LINKED_CLIP_FACTORY.format(statement=statement)})
        with pytest.raises(InputError, match=r"gain\.txt"):
            run_study(study)
