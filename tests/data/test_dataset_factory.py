"""A PyTorch data set gives the results of the same clips as arrays."""

import shutil

import pytest
from tests.data.array_studies import write_arrays, write_factory_study
from tests.experiment.studies import (
    extend_study,
    get_digest,
    list_input_names,
    run_study,
    sweep_study,
    write_files,
    write_study,
)

from orbitsplit import InputError, evaluate_run, verify_run

pytest.importorskip("torch")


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
