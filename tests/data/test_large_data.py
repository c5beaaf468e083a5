"""A directory of arrays, and clips in their stored type, give the results of an `.npz` file."""

import os
import shutil
import tracemalloc

import numpy as np
import pytest
from tests.data.array_studies import ARRAYS, LARGE_ARRAYS, write_arrays
from tests.data.test_label_layouts import write_species
from tests.experiment.studies import (
    MODEL_SETTINGS,
    TINY_SCENARIO,
    extend_study,
    format_model,
    get_digest,
    run_study,
    write_study,
)

from orbitsplit import InputError, evaluate_run, import_audio, verify_run
from orbitsplit.data import datasets
from orbitsplit.data.clip_array import ClipArray
from orbitsplit.errors import JobError
from orbitsplit.learning.training import rounds
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.records import file_digests
from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.world import build_world


@pytest.fixture
def keep_stored_type(monkeypatch):
    def set_limit():
        monkeypatch.setattr(datasets, "MAX_CONVERTED_BYTE_COUNT", 0)
        datasets._load_arrays.cache_clear()

    return set_limit


def load_directory(path):
    return datasets.load_dataset(load_scenario(None, {"data.path": str(path)}))


def compute_round(scenario):
    learner = build_world(scenario).learner
    plan = RoundPlan(0, 0, 0, 5, {0: 7, 1: 8}, [[0, 1], [0, 1], [1]], {1: 4}, True)
    memory = memoryview(bytearray(rounds.measure_memory(learner, plan)))
    buffers = rounds.divide_memory(memory, learner, plan)
    fronts = rounds.iterate_fronts(learner, plan, buffers)
    update = rounds.compute_round(learner, learner.initial_version, plan, buffers, fronts)
    evaluation = learner.evaluate(learner.initial_version)
    return type(learner.dataset.train_images), bytes(update.payload), evaluation.loss


@pytest.mark.parametrize("dtype", ["u1", ">i2", "f2", "f4", "f8"])
@pytest.mark.parametrize("channel_count", [1, 3])
@pytest.mark.parametrize(
    "settings",
    [{}, {"data.clips_per_sensor": 30}, {"training.momentum": 0.5, "data.standardize": False}],
)
def test_stored_type_gives_the_same_round(
    tmp_path, keep_stored_type, dtype, channel_count, settings
):
    arrays = dict(ARRAYS)
    for name in ("train_images", "test_images"):
        channels = [np.roll(arrays[name], index, axis=1) for index in range(channel_count)]
        arrays[name] = np.asfortranarray(np.stack(channels, axis=1).astype(dtype))
    np.savez(tmp_path / "calls.npz", **arrays)
    write_arrays(tmp_path / "calls", arrays)
    expected = compute_round(
        load_scenario(TINY_SCENARIO, settings | {"data.path": tmp_path / "calls.npz"})
    )
    keep_stored_type()
    actual = compute_round(
        load_scenario(TINY_SCENARIO, settings | {"data.path": tmp_path / "calls"})
    )
    assert (expected[0], actual[0]) == (np.ndarray, ClipArray)
    assert actual[1:] == expected[1:]


def test_large_directory_is_not_copied(tmp_path):
    write_arrays(tmp_path, LARGE_ARRAYS)
    tracemalloc.start()
    try:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(file_digests, "BLOCK_BYTE_COUNT", 1 << 20)
            dataset = load_directory(tmp_path)
        peak_byte_count = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_byte_count < LARGE_ARRAYS["train_images"].nbytes
    assert dataset.count_private_bytes() == 0
    assert dataset.mean == pytest.approx(ARRAYS["train_images"].mean())
    assert dataset.standard_deviation == pytest.approx(ARRAYS["train_images"].std())


@pytest.mark.parametrize("is_truncated", [False, True])
def test_written_file_is_not_read(tmp_path, keep_stored_type, is_truncated):
    path = write_arrays(tmp_path) / "train_images.npy"
    os.utime(path, (1, 1))
    keep_stored_type()
    images = load_directory(tmp_path).train_images
    np.save(path, ARRAYS["train_images"][:1] if is_truncated else ARRAYS["train_images"] // 2)
    with pytest.raises(JobError, match=r"train_images\.npy was written while it was in use"):
        images[[-1]]


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("test_labels", None, r"missing arrays \['test_labels'\]"),
        ("Train Images", ARRAYS["train_images"], "both name train_images"),
        ("classes", np.array(list("abcd")), "did you mean class_names"),
        ("class_names", np.array([{}] * 4), "class_names has dtype object"),
        ("train_images", b"", "train_images cannot be read"),
        ("train_images", 5000, "train_images cannot be read"),
        ("test_images", np.full((40, 12, 12), 1e39), r"test_images\[0, 0, 0\] = 1e\+39 is not"),
    ],
)
def test_invalid_directory_is_refused(tmp_path, name, content, message):
    path = write_arrays(tmp_path) / f"{name}.npy"
    if content is None:
        path.unlink()
    elif isinstance(content, bytes):
        path.write_bytes(content)
    elif isinstance(content, int):
        os.truncate(path, content)
    else:
        np.save(path, content)
    with pytest.raises(InputError, match=message):
        load_directory(tmp_path)


def test_digest_of_a_directory_covers_its_visible_files(tmp_path, monkeypatch):
    monkeypatch.setattr(file_digests, "BLOCK_BYTE_COUNT", 4)
    (tmp_path / "a").mkdir()
    (path := tmp_path / "a/b.bin").write_text("0123456789")
    digests = [file_digests.hash_input(tmp_path)]
    for name in (".DS_Store", "run/.orbitsplit-lock", "run/metrics.csv"):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    (tmp_path / "a/cycle").symlink_to(tmp_path)
    assert file_digests.has_digest(tmp_path, digests[0])
    for change in (
        lambda: path.write_text("012345678!"),
        lambda: path.rename(tmp_path / "a/c.bin"),
        (tmp_path / "empty").touch,
    ):
        change()
        digests.append(file_digests.hash_input(tmp_path))
    assert len(set(digests)) == 4


@pytest.mark.parametrize("has_model", [False, True])
def test_large_directory_trains_extends_and_evaluates(tmp_path, has_model):
    pytest.importorskip("torch")
    study = write_study(
        tmp_path / "study",
        'data.path = "calls"\n' + MODEL_SETTINGS * has_model,
        {"model.py": format_model(gain="1")},
    )
    write_arrays(study / "calls", LARGE_ARRAYS)
    (study / "calls/test_images.npy").rename(tmp_path / "elsewhere.npy")
    (study / "calls/test_images.npy").symlink_to(tmp_path / "elsewhere.npy")
    expected = get_digest(run_study(study, "whole", overrides={"stop.max_versions": 3}))
    run_study(study, process_limit=4)
    assert get_digest(extend_study(study)) == expected
    moved = shutil.move(study, tmp_path / "moved")
    assert verify_run(moved / "run").passed
    metrics = evaluate_run(moved / "run")
    assert metrics == evaluate_run(moved / "run", moved / "calls")
    np.save(moved / "calls/train_labels.npy", LARGE_ARRAYS["train_labels"][::-1])
    with pytest.raises(InputError, match=r"data\.path = .* has changed"):
        extend_study(moved, max_versions=4)


def test_imported_directory_has_the_arrays_of_the_archive(tmp_path):
    source = write_species(tmp_path / "audio", ["owl", "wren"])
    assert import_audio(source, tmp_path / "calls") == import_audio(source, tmp_path / "calls.npz")
    with np.load(tmp_path / "calls.npz") as archive:
        assert sorted(os.listdir(tmp_path / "calls")) == sorted(f"{name}.npy" for name in archive)
        for name in archive:
            np.testing.assert_array_equal(np.load(tmp_path / f"calls/{name}.npy"), archive[name])
    assert load_directory(tmp_path / "calls").origin
    assert sorted(os.listdir(tmp_path)) == ["audio", "calls", "calls.npz"]
    with pytest.raises(InputError, match="never overwritten"):
        import_audio(source, tmp_path / "calls")


def test_drawn_clips_are_prefetched(tmp_path, keep_stored_type, monkeypatch):
    write_arrays(tmp_path)
    keep_stored_type()
    images, ranges = load_directory(tmp_path).train_images, []
    monkeypatch.setattr(images.source, "madvise", lambda _, *pair: ranges.append(pair))
    images[[40, -1]]
    assert [start + length for start, length in ranges] == [128 + 144 * 41, 128 + 144 * 320]
