import re

import pytest

from orbitsplit.errors import InputError
from orbitsplit.scenario import load_scenario, load_sweep

GRID = '[grid]\n"model.cut" = [1, 2]\nseed = [1, 2]\n'


def test_grid_is_the_product_of_its_keys(write_file):
    write_file("base.toml", "seed = 9\nstop.max_versions = 5\ntraining.batch_size = 2")
    path = write_file("sweep.toml", 'base = "base.toml"\n[stop]\nmax_versions = 7\n' + GRID)
    jobs = load_sweep(path).jobs
    expected_names = ["cut-1_seed-1", "cut-1_seed-2", "cut-2_seed-1", "cut-2_seed-2"]
    assert [job.name for job in jobs] == expected_names
    for job in jobs:
        scenario = job.scenario
        assert job.settings == {"model.cut": scenario.model.cut, "seed": scenario.seed}
        assert (scenario.stop.max_versions, scenario.training.batch_size) == (7, 2)


def test_variants_are_crossed_with_the_grid(write_file):
    text = "[grid]\nmodel.cut = [1, 2]\n[variants.ideal]\n[variants.lossy.links]\nloss_fraction=0.1"
    jobs = load_sweep(write_file("sweep.toml", text)).jobs
    assert [(job.name, job.scenario.links.loss_fraction) for job in jobs] == [
        ("ideal_cut-1", 0),
        ("ideal_cut-2", 0),
        ("lossy_cut-1", 0.1),
        ("lossy_cut-2", 0.1),
    ]
    assert jobs[3].settings == {"variant": "lossy", "model.cut": 2}


def test_plain_scenario_is_one_job(write_file):
    (job,) = load_sweep(write_file("sweep.toml", "seed = 3")).jobs
    assert (job.name, job.settings, job.scenario.seed) == ("job", {}, 3)


def test_swept_paths_are_relative_to_the_sweep(write_file):
    data_path = write_file("study/calls.npz")
    path = write_file("study/sweep.toml", '[grid]\n"data.path" = ["calls.npz", ""]')
    assert [job.scenario.data.path for job in load_sweep(path).jobs] == [str(data_path), None]


def test_job_names_are_safe_and_unique(write_file):
    names = ["../up", "..", "a/b", "a b", "A-B", "\u9ce5", "\u9b5a", "x" * 300, "x" * 301, "-r"]
    text = "".join(f'[variants."{name}"]\n' for name in names)
    jobs = load_sweep(write_file("sweep.toml", text)).jobs
    assert [job.settings["variant"] for job in jobs] == names
    assert len({job.name.lower() for job in jobs}) == len(names)
    assert all(re.fullmatch(r"[A-Za-z0-9][\w.-]{0,119}", job.name, re.ASCII) for job in jobs)


def test_keys_with_the_same_last_part_are_named_in_full(write_file):
    text = "[grid]\ntraining.learning_rate = [0.1]\nstrategy.learning_rate = [0.2]"
    (job,) = load_sweep(write_file("sweep.toml", text)).jobs
    assert job.name == "training.learning_rate-0.1_strategy.learning_rate-0.2"


def test_override_fixes_a_grid_key(write_file):
    jobs = load_sweep(write_file("sweep.toml", GRID), ["seed=7", "stop.max_versions=3"]).jobs
    assert [job.name for job in jobs] == ["cut-1_seed-7", "cut-2_seed-7"]
    assert {(job.scenario.seed, job.scenario.stop.max_versions) for job in jobs} == {(7, 3)}


def test_override_replaces_grid_values(write_file):
    jobs = load_sweep(write_file("sweep.toml", GRID), {"grid.seed": range(4, 7)}).jobs
    assert [job.scenario.seed for job in jobs] == [4, 5, 6] * 2


def test_override_of_an_array_keeps_its_swept_item(write_file):
    path = write_file("sweep.toml", '[grid]\n"fleet.regions.0.relay_count" = [3, 4]')
    jobs = load_sweep(path, ['fleet.regions=[{name="alps"}]']).jobs
    regions = [region for job in jobs for region in job.scenario.fleet.regions]
    assert [(region.name, region.relay_count) for region in regions] == [("alps", 3), ("alps", 4)]


def test_override_of_a_variant_key_is_refused(write_file):
    path = write_file("sweep.toml", "[variants.deep]\nmodel.cut = 2")
    with pytest.raises(InputError, match=r"variants\.deep\]: model\.cut = 2 conflicts with --set"):
        load_sweep(path, ["model.cut=1"])


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("grid = 1", "grid = 1: expected a table"),
        ("[grid]\nseed = 1", "grid.seed = 1: expected a non-empty array"),
        ("[grid]\nseed = []", "grid.seed = []: expected a non-empty array"),
        ("[grid]\nseed = [1, 1]", "repeats the value 1"),
        ("[grid]\ntraining.sensor_step_s = [1, 1.0]", "repeats the value 1.0"),
        ("[grid]\nsead = [1]", "did you mean seed"),
        ("[gird]\nseed = [1]", "did you mean grid"),
        (
            "[grid]\nmodel.cut = [1, -1]",
            "model.cut = -1: expected integer >= 0 or string (job cut--1)",
        ),
        ("[variants]\nseed = 1", "variants.seed = 1: expected a table"),
        ("[variants.a]\nmodel.cat = 1", "[variants.a]: model.cat = 1: unknown key"),
        (GRID + "[variants.a]\nseed = 1", "conflicts with"),
        ("[grid]\n" + "".join(f"k{n} = [1, 2]\n" for n in range(40)), "the limit is 10,000"),
    ],
)
def test_invalid_sweep(write_file, text, expected):
    path = write_file("sweep.toml", text)
    with pytest.raises(InputError) as caught:
        load_sweep(path)
    assert str(caught.value).startswith(str(path))
    assert expected in str(caught.value)


def test_every_job_equals_its_scenario_loaded_alone(write_file):
    text = (
        '[grid]\nseed = [3, 4, 5]\n"model.cut" = [1, 2]\n[variants.a]\n[variants.b]\nworld_seed = 7'
    )
    for job in load_sweep(write_file("sweep.toml", text)).jobs:
        settings = dict(job.settings)
        settings |= {"world_seed": 7} if settings.pop("variant") == "b" else {}
        assert job.scenario == load_scenario(overrides=settings)


def test_invalid_last_seed_is_refused(write_file):
    path = write_file("sweep.toml", '[grid]\n"model.cut" = [1, 2]\nseed = [1, 2, -1]')
    with pytest.raises(InputError, match="seed = -1"):
        load_sweep(path)
