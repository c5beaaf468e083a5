import numpy as np
import pytest

from orbitsplit.data.datasets import load_dataset
from orbitsplit.data.synthetic import generate_calls
from orbitsplit.errors import InputError
from orbitsplit.scenario import load_scenario
from orbitsplit.scenario.sections.data import SyntheticCalls

IMAGES = np.arange(4 * 6 * 5, dtype=np.uint8).reshape(4, 6, 5)
EXTREMES = np.where(IMAGES == 0, -3e38, 3e38)
LABELS = np.array([0, 1, 1, 0])
ARRAYS = {
    "train_images": IMAGES,
    "train_labels": LABELS,
    "test_images": IMAGES + 7,
    "test_labels": LABELS,
}


def load_file(path):
    return load_dataset(load_scenario(None, {"data.path": str(path)}))


def load_arrays(tmp_path, **changes):
    arrays = {name: array for name, array in (ARRAYS | changes).items() if array is not None}
    np.savez(tmp_path / "clips.npz", **arrays)
    return load_file(tmp_path / "clips.npz")


def test_both_splits_are_standardised_by_the_training_set(tmp_path):
    dataset = load_arrays(tmp_path)
    expected = (IMAGES + 7 - IMAGES.mean()) / IMAGES.std()
    np.testing.assert_allclose(dataset.test_images[:, 0], expected, atol=1e-6)
    assert dataset.train_images.std() == pytest.approx(1)
    assert dataset.input_shape == (1, 6, 5)
    assert dataset.class_names == ("class 0", "class 1")


def test_other_dtypes_and_layouts_are_converted(tmp_path):
    images = np.asfortranarray(np.stack([IMAGES, IMAGES], axis=1).astype(">f8"))
    dataset = load_arrays(
        tmp_path,
        train_images=images,
        test_images=images,
        train_labels=LABELS[:, None].astype(np.float32),
        class_names=np.array([b"owl", b"wren"]),
        notes=np.array([{}], dtype=object),
    )
    assert dataset.train_images.dtype == np.float32 and dataset.train_images.flags.c_contiguous
    assert dataset.train_labels.dtype == np.int64 and (dataset.train_labels == LABELS).all()
    assert dataset.input_shape == (2, 6, 5) and dataset.class_names == ("owl", "wren")


def test_cache_follows_the_file(tmp_path):
    first = load_arrays(tmp_path)
    assert load_file(tmp_path / "clips.npz") is first
    assert load_arrays(tmp_path, class_names=["owl", "wren"]).class_names == ("owl", "wren")


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"test_labels": None}, r"missing arrays \['test_labels'\]"),
        ({"class_names": np.array(["a", "b"], dtype=object)}, "class_names has dtype object"),
        ({"class_names": ["a"]}, "labels reach 1"),
        ({"validation_images": IMAGES}, r"missing arrays \['validation_labels'\]"),
        ({"val_images": IMAGES, "val_labels": LABELS}, "did you mean validation_images"),
        ({"validation_images": IMAGES / 255, "validation_labels": LABELS}, "validation_images has"),
        ({"train_labels": np.eye(4)}, r"train_labels has shape \(4, 4\) and test_labels \(4,\)"),
        ({"train_labels": np.eye(4) / 2}, r"train_labels\[0, 0\] = 0.5 must be 0 or 1"),
        ({"train_labels": np.eye(4), "test_labels": np.eye(4)[LABELS]}, "no clip of class 2"),
        ({"spectrogram_settings": "{}"}, "spectrogram_settings is not as import-audio writes it"),
        ({"class_names": ["a", "b", "c"]}, r"no clip of class 2 \('c'"),
        ({"train_images": IMAGES.reshape(4, 30)}, r"train_images has shape \(4, 30\)"),
        ({"train_images": IMAGES[..., None]}, "N x H x W x C"),
        ({"train_images": IMAGES[:0]}, "non-empty"),
        ({"train_images": IMAGES * 1j}, "dtype complex"),
        ({"train_images": IMAGES * 0}, "every value of train_images is 0"),
        ({"train_images": IMAGES * 1e-30, "test_images": IMAGES * 1e30}, "same scale"),
        ({"train_images": EXTREMES, "test_images": EXTREMES}, "train_images overflows"),
        ({"test_images": IMAGES / 255}, "train_images has mean 59.5 .* test_images has 0.2333"),
        ({"train_images": IMAGES / 119, "test_images": IMAGES / 59.5 - 1}, "same scale"),
        ({"train_images": np.ones((4, 28, 28, 4))}, r"\(4, 28, 28, 4\), which is N x H x W x C"),
        ({"train_images": np.ones((4, 32, 64, 8))}, "N x H x W x C"),
        ({"classes": ["a", "b"]}, "unknown array 'classes'; did you mean class_names"),
        ({"Test_Labels": LABELS}, "both name test_labels"),
        ({"class_names": ["Owl", "owl"]}, r"class_names\[1\] = 'owl' repeats"),
        ({"test_images": IMAGES[:, :5]}, "same shape"),
        ({"test_images": np.where(IMAGES == 31, -np.inf, 1)}, r"test_images\[1, 0, 1\] = -inf"),
        ({"train_labels": LABELS[:3]}, r"train_labels has shape \(3,\); expected \(4,\)"),
        ({"train_labels": np.eye(2)[LABELS]}, r"shape \(4, 2\)"),
        ({"train_labels": ["a", "b", "b", "a"]}, "expected class indices"),
        ({"train_labels": [0, 1, -2, 0]}, r"train_labels\[2\] = -2"),
        ({"test_labels": [0, 1, -1, 0]}, r"test_labels\[2\] = -1 .* in train_labels alone"),
        ({"train_labels": -np.eye(4)}, r"train_labels\[0, 0\] = -1.0 .* a whole row"),
        ({"train_labels": [0, 0.5, 1, 0]}, r"train_labels\[1\] = 0.5"),
        ({"train_labels": [0, 1, 10**12, 0]}, r"train_labels\[2\] = 1000000000000"),
        ({"train_labels": LABELS + 1, "test_labels": LABELS + 1}, "no clip of class 0"),
        ({"train_labels": LABELS * 0, "test_labels": LABELS * 0}, "at least 2 classes"),
    ],
)
def test_invalid_arrays_are_refused(tmp_path, changes, message):
    with pytest.raises(InputError, match=f"clips.npz: .*{message}"):
        load_arrays(tmp_path, **changes)


@pytest.mark.parametrize("damage", ["truncated", "overwritten"])
def test_damaged_archive_is_refused(tmp_path, damage):
    path = tmp_path / "clips.npz"
    np.savez(path, **ARRAYS)
    content = path.read_bytes()
    path.write_bytes(content[:200] + (b"" if damage == "truncated" else b"xx" + content[202:]))
    with pytest.raises(InputError, match=r"clips.npz: (not a complete|train_images cannot be)"):
        load_file(path)


def test_wildlife30_loads(shared_directory):
    dataset = load_file(shared_directory / "data" / "wildlife30.npz")
    assert dataset.train_images.shape == (17090, 1, 32, 32) and dataset.class_count == 30


def test_synthetic_calls_follow_their_own_settings_only():
    settings = {"class_count": 3, "image_shape": [8, 12], "train_clips_per_class": 5}
    dataset = load_dataset(load_scenario(None, {"data.synthetic": settings}))
    assert dataset.input_shape == (1, 8, 12)
    assert np.bincount(dataset.train_labels).tolist() == [5, 5, 5]
    assert load_dataset(load_scenario(None, {"data.synthetic": settings, "seed": 9})) is dataset


def test_synthetic_calls_repeat_with_their_seed():
    first, repeated, other = (
        generate_calls(SyntheticCalls(class_count=4, train_clips_per_class=60, seed=seed))
        for seed in (3, 3, 4)
    )
    assert (first["train_images"] == repeated["train_images"]).all()
    assert (first["train_images"] != other["train_images"]).any()
    assert (first["train_images"] != first["test_images"]).any()


def test_synthetic_calls_are_informative_but_not_separable_by_class_means():
    arrays = generate_calls(SyntheticCalls(train_clips_per_class=50, test_clips_per_class=20))
    means = arrays["train_images"].reshape(50, 30, -1).mean(axis=0)
    scores = arrays["test_images"].reshape(600, -1) @ means.T - (means**2).sum(axis=1) / 2
    assert 0.1 < np.mean(scores.argmax(axis=1) == arrays["test_labels"]) < 0.54


def test_array_names_match_whatever_their_case_or_spacing(tmp_path):
    changes = {"test_labels": None, "TestLabels": LABELS, "Class names": ["owl", "wren"]}
    assert load_arrays(tmp_path, **changes).class_names == ("owl", "wren")
