"""Unlabelled clips, from recordings and arrays to the partition."""

import shutil

import numpy as np
import pytest
from tests.data.test_label_layouts import write_index, write_species
from typer.testing import CliRunner

from orbitsplit import InputError, import_audio
from orbitsplit.cli.main import app
from orbitsplit.data.holdings import count_relay_labels
from orbitsplit.data.partition import build_partition
from orbitsplit.fleet.relays import build_relays
from orbitsplit.fleet.sensors import build_sensors
from orbitsplit.learning.plugins.datasets import load_job_dataset
from orbitsplit.scenario import load_scenario


@pytest.fixture
def source(tmp_path):
    """The three recordings of a third species are in `field/`."""
    source = write_species(tmp_path / "calls", ["owl", "wren", "frog"])
    (source / "frog").rename(tmp_path / "field")
    return source


def load_arrays(path):
    with np.load(path) as arrays:
        return dict(arrays)


@pytest.mark.parametrize("location", ["field", "calls/unlabeled", "calls/field"])
def test_import_appends_unlabelled_clips_and_changes_no_other(tmp_path, source, location):
    import_audio(source, tmp_path / "plain.npz")
    plain = load_arrays(tmp_path / "plain.npz")
    directory = (tmp_path / "field").rename(tmp_path / location)
    shutil.copy(source / plain["test_files"][0], directory / "leak.wav")
    (directory / "._0.wav").touch()
    arguments = [source, "--output", tmp_path / "all.npz", "--unlabelled", directory]
    result = CliRunner().invoke(app, ["import-audio", *map(str, arguments)])
    assert "Found 11 files: 9 loaded, 2 skipped" in result.output
    assert f"{directory.name}/leak.wav: a copy of {plain['test_files'][0]}" in result.output
    arrays, count = load_arrays(tmp_path / "all.npz"), len(plain["train_labels"])
    assert all(
        np.array_equal(arrays[name][: len(plain[name])], plain[name])
        for name in plain
        if plain[name].ndim
    )
    assert set(arrays["train_labels"][count:]) == {-1}
    assert f"without a label: {len(arrays['train_labels']) - count} training" in result.output
    files = set(arrays["train_files"][arrays["train_recordings"][count:]])
    assert files == {f"{directory.name}/{index}.wav" for index in range(3)}


def test_recordings_that_an_index_omits_become_rows_of_minus_one(tmp_path, source):
    rows = [f"calls/{name}/{index}.wav,{name}" for name in ("owl", "wren") for index in range(3)]
    index = write_index(tmp_path, "file,species", f"{rows[0]};wren", *rows[1:])
    report = import_audio(index, tmp_path / "all.npz", unlabelled=tmp_path)
    assert (report.found_count, report.skipped) == (10, [])
    labels = load_arrays(tmp_path / "all.npz")["train_labels"]
    assert (labels == -1).all(axis=1).sum() == report.unlabelled_clip_count > 0
    assert report.class_train_clip_counts == (labels == 1).sum(axis=0).tolist()


@pytest.mark.parametrize(
    ("names", "directories", "expected"),
    [(("B", "d"), ("D", "a"), (1, 2)), (("3", "5"), ("sensor_5", "9"), (5, 9))],
)
def test_subdirectories_name_the_sensors(tmp_path, source, names, directories, expected):
    rows = [f"calls/{s}/{i}.wav,{s},{names[i % 2]}" for s in ("owl", "wren") for i in range(3)]
    index, field = write_index(tmp_path, "file,species,sensor", *rows), tmp_path / "field"
    with pytest.raises(InputError, match="must be in a subdirectory"):
        import_audio(index, tmp_path / "all.npz", unlabelled=field)
    for number, path in enumerate(sorted(field.iterdir())):
        (field / directories[number % 2]).mkdir(exist_ok=True)
        path.rename(field / directories[number % 2] / path.name)
    report = import_audio(index, tmp_path / "all.npz", unlabelled=field)
    arrays = load_arrays(tmp_path / "all.npz")
    sensors = np.loadtxt(report.partition_path, int, delimiter=",", skiprows=1)[:, 0]
    files, is_unlabelled = (
        arrays["train_files"][arrays["train_recordings"]],
        arrays["train_labels"] < 0,
    )
    pairs = zip(files[is_unlabelled], sensors[is_unlabelled], strict=True)
    assert {file.split("/")[1]: sensor for file, sensor in pairs} == dict(
        zip(directories, expected, strict=True)
    )


def test_import_without_a_usable_unlabelled_recording_is_refused(tmp_path, source):
    (tmp_path / "damaged").mkdir()
    (tmp_path / "damaged/0.wav").touch()
    for name, message in {
        "absent": "is not a directory",
        "calls": "has no recording without a label",
        "damaged": "all 1 unlabelled recordings were skipped",
    }.items():
        with pytest.raises(InputError, match=message):
            import_audio(source, tmp_path / "all.npz", unlabelled=tmp_path / name)
    assert not (tmp_path / "all.npz").exists()


def build_data(directory, text, draws_unlabelled):
    fleet = '[fleet]\nsensors_per_relay = 500\nregions = [{ name = "a", relay_count = 2 }]\n'
    (directory / "scenario.toml").write_text(text + fleet)
    scenario = load_scenario(directory / "scenario.toml")
    relays, dataset = build_relays(scenario), load_job_dataset(scenario, None)
    nodes = relays, build_sensors(scenario, relays)
    partition = build_partition(scenario, dataset, *nodes, lambda _: draws_unlabelled)
    return dataset, partition, count_relay_labels(dataset, partition, *nodes).sum(axis=0)


def test_hidden_clips_follow_the_index_and_the_world_seed(tmp_path):
    def draw_flags(seeds, fraction):
        text = f"{seeds}\n[data]\nlabelled_fraction = {fraction}\nsynthetic.image_shape = [4, 4]\n"
        return build_data(tmp_path, text, False)[1].is_labelled

    few, many = draw_flags("seed = 1", 0.1), draw_flags("seed = 2\nworld_seed = 1", 0.5)
    assert abs(few.mean() - 0.1) < 0.01 and abs(many.mean() - 0.5) < 0.02
    assert many[few].all() and not many[draw_flags("seed = 2", 0.1)].all()
    assert draw_flags("seed = 1", 1) is None


@pytest.mark.parametrize("kind", ["species", "dirichlet", "iid"])
def test_unlabelled_clips_of_a_factory_reach_sensors_and_no_class(tmp_path, kind):
    """Class 0 has nine times the labelled clips of class 1, and half of all clips have no label."""
    (tmp_path / "clips.py").write_text(
        "import numpy as np\n"
        "def create_datasets():\n"
        "    labels = [0] * 90 + [1] * 10 + [-1] * 100\n"
        "    items = list(zip(np.random.rand(200, 4, 4), labels))\n"
        "    return {'train': items, 'test': items[:100], 'class_names': ['owl', 'wren']}\n"
    )
    text = f'[data]\nfactory = "clips.py:create_datasets"\npartition = "{kind}"\n'
    dataset, partition, counts = build_data(tmp_path, text, True)
    labels = dataset.train_labels[partition.clip_indices]
    assert counts.tolist() == np.bincount(labels[labels >= 0]).tolist()
    assert abs((labels < 0).mean() - 0.5) < 0.02
    if kind == "species":
        assert abs(counts[0] / counts.sum() - 0.5) < 0.02
    _, labelled, own_counts = build_data(tmp_path, text, False)
    assert np.array_equal(labelled.clip_indices, partition.clip_indices[labels >= 0])
    assert own_counts.tolist() == counts.tolist()


def test_omitted_clips_displace_no_labelled_one(tmp_path):
    images = np.random.default_rng(0).random((4, 4, 4))
    labels = {"train_labels": [0, -1, 1, -1], "test_labels": [0, 1, 0, 1]}
    np.savez(tmp_path / "clips.npz", train_images=images, test_images=images, **labels)
    (tmp_path / "arrivals.csv").write_text("time_s,sensor,clip_index\n1,0,1\n2,0,0\n3,0,3\n4,1,1\n")
    text = '[data]\npath = "clips.npz"\narrivals_path = "arrivals.csv"\nmax_held_clips = 1\n'
    for draws_unlabelled, first_s, last_clips in [(False, 2, [[0], []]), (True, 1, [[3], [1]])]:
        partition = build_data(tmp_path, text, draws_unlabelled)[1]
        assert partition.first_times_us[0] == first_s * 1e6
        assert [partition.get_clip_indices(sensor).tolist() for sensor in (0, 1)] == last_clips
