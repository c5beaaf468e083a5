"""A sweep trains no job twice, and results.csv has a study's quantities."""

import shutil
from pathlib import Path

import numpy as np
import pytest

from orbitsplit import InputError, load_run, load_scenario, run_sweep
from orbitsplit.experiment.measures import compute_measures
from orbitsplit.experiment.sweep.central_reference import CentralReference, compare_species

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios/tiny.toml"
SETTINGS = 'base = "tiny.toml"\ndata.path = "clips.npz"\nstop.max_versions = 2\n'


@pytest.fixture
def study(tmp_path):
    directory = tmp_path / "study"
    directory.mkdir()
    shutil.copy(SCENARIO_PATH, directory)
    images, labels = np.random.default_rng(0).standard_normal((80, 12, 12)), np.arange(80) % 4
    arrays = {"images": images, "labels": labels}
    np.savez(
        directory / "clips.npz",
        **{f"{split}_{name}": arrays[name] for split in ("train", "test") for name in arrays},
    )
    return directory


def run_study(directory, text, overrides=()):
    """Return the rows by job. A job that is trained again gets another `wall_time_s`."""
    (directory / "sweep.toml").write_text(SETTINGS + text)
    options = {"overrides": overrides, "process_limit": 1, "report": False}
    result = run_sweep(directory / "sweep.toml", directory / "output", **options)
    assert result.verdict.passed
    return {row["job"]: row for row in result.rows}


def test_a_new_grid_key_reuses_the_jobs_that_match(study):
    first = run_study(study, "[grid]\nseed = [1]\n")["seed-1"]
    grid = '[grid]\nseed = [1]\n"links.satellite_uplink_kbit_s" = [16, 768]\n'
    for _ in range(2):
        rows = run_study(study, grid)
        assert list(rows) == ["seed-1_satellite_uplink_kbit_s-16", "seed-1"]
        assert rows["seed-1"] == first | {"links.satellite_uplink_kbit_s": 768}
    extended = run_study(study, grid, {"stop.max_versions": 3})
    assert [row["version_count"] for row in extended.values()] == [3, 3]
    assert len(list((study / "output/jobs").iterdir())) == 2


def test_a_new_grid_key_keeps_the_name_of_a_published_checkpoint(study):
    run_study(study, "[grid]\nseed = [1]\n")
    (epoch := study / "output/.orbitsplit-leases/jobs/seed-1/000000001-id").mkdir(parents=True)
    (study / "output/jobs/seed-1").rename(epoch / "checkpoint")
    grid = '[grid]\nseed = [1]\n"links.satellite_uplink_kbit_s" = [768]\n'
    assert list(run_study(study, grid)) == ["seed-1"]


def test_a_job_that_matches_no_settings_is_refused_and_kept(study):
    run_study(study, "[grid]\nseed = [1]\n")
    with pytest.raises(InputError, match="holds job seed-1, which the sweep no longer defines"):
        run_study(study, '[grid]\nseed = [1]\n"links.satellite_uplink_kbit_s" = [16]\n')
    assert [path.name for path in (study / "output/jobs").iterdir()] == ["seed-1"]


def test_energy_settings_change_only_the_reported_energy(study):
    first = run_study(study, "[grid]\nseed = [1]\n")["seed-1"]
    second = run_study(study, "[grid]\nseed = [1]\n", {"energy.transmit_nj_per_bit": 0})["seed-1"]
    assert {key for key in first if first[key] != second[key]} == {
        "sensor_energy_j",
        "max_sensor_energy_j",
    }
    saved_j = first["sensor_uplink_byte_count"] * 8 * 1000e-9
    assert first["sensor_energy_j"] - second["sensor_energy_j"] == pytest.approx(saved_j)


def test_jobs_that_differ_only_in_energy_are_trained_once(study):
    grid = '[grid]\n"energy.compute_nj_per_flop" = [1, 3]\nseed = [1, 2]\n'
    rows = list(run_study(study, grid).values())
    for original, duplicate in zip(rows[:2], rows[2:], strict=True):
        assert duplicate["wall_time_s"] == original["wall_time_s"]
        assert duplicate["sensor_energy_j"] > original["sensor_energy_j"]
    assert rows[0]["final_digest"] != rows[1]["final_digest"]
    copy = load_run(study / "output/jobs" / rows[2]["job"])
    assert copy.settings["energy"]["compute_nj_per_flop"] == 3


def test_a_moved_study_keeps_its_jobs_and_their_scenarios_load(study):
    first = run_study(study, "[grid]\nseed = [1]\n")
    moved = study.rename(study.with_name("moved"))
    scenario_path = moved / "output/jobs/seed-1/scenario.toml"
    assert load_scenario(scenario_path).data.path == str(moved / "clips.npz")
    content = (moved / "clips.npz").read_bytes()
    (moved / "clips.npz").write_bytes(content + b"\0")
    with pytest.raises(InputError, match="no such file"):
        load_scenario(scenario_path)
    (moved / "clips.npz").write_bytes(content)
    assert run_study(moved, "[grid]\nseed = [1]\n") == first
    assert str(moved / "clips.npz") in scenario_path.read_text()


def test_columns_equal_the_measures_of_the_job(study):
    variants = (
        '[variants.central]\ntraining.scheme = "central"\n'
        '[variants.fleet]\nfaults = [{ kind = "link_outage", targets = ["relay-1"] }]\n'
        "stop.max_commit_gap_s = 2000\n"
    )
    rows = run_study(study, variants)
    row, run = rows["fleet"], load_run(study / "output/jobs/fleet")
    measures, final = compute_measures(run), run.training_metrics[-1]
    for tier, byte_count in measures["bytes"].items():
        assert row[f"{tier}_byte_count"] == byte_count > 0
    assert row["sensor_energy_j"] == measures["sensor_energy"]["total_j"]
    assert row["mean_staleness"] == measures["staleness"]["mean"]
    assert row["longest_wait_s"] == measures["relays"][1]["longest_wait_s"]
    assert row["starved_relay_count"] == 1
    recalls = [final[f"recall_{index}"] for index in range(4)]
    assert [row[f"recall_{index}"] for index in range(4)] == pytest.approx(recalls, abs=1e-5)
    worst = recalls.index(min(recalls))
    assert row["worst_species"] == run.info["class_names"][worst]
    assert row["worst_species_central_recall"] == rows["central"][f"recall_{worst}"]


def test_a_species_that_central_training_misses_is_not_the_largest_deficit():
    assert compare_species("abcd", [0.0, 0.25, None, 0.75], [0.0, 0.75, None, 0.5]) == {
        "worst_species": "a",
        "worst_species_central_recall": 0.0,
        "max_deficit_species": "b",
        "max_recall_deficit": 0.5,
    }


def test_a_job_is_compared_with_the_central_job_of_its_seed_and_model():
    def describe_job(seed, scheme='"merged"', channels="[4]"):
        return {"seed": seed, "training.scheme": scheme, "model.conv_channels": channels}

    reference = CentralReference(
        (describe_job(seed, '"central"'), {"status": "finished", "final_class_recalls": [recall]})
        for seed, recall in (("1", 0.25), ("2", 0.75))
    )
    assert [reference.get_recalls(describe_job(seed)) for seed in "123"] == [[0.25], [0.75], [0.5]]
    assert reference.get_recalls(describe_job("1", channels="[8]")) == []


@pytest.mark.parametrize(
    ("key", "values"), [("energy.transmit_nj_per_bit", (1000, 25)), ("stop.max_versions", (1, 3))]
)
def test_reused_job_is_renamed_if_its_swept_value_is_replaced(study, key, values):
    versions = []
    for value in values:
        ((name, row),) = run_study(study, f'[grid]\n"{key}" = [{value}]\n').items()
        assert name.endswith(f"-{value}") and row[key] == value
        assert [path.name for path in (study / "output/jobs").iterdir()] == [name]
        versions.append((study / "output/jobs" / name / "versions/000001.json").stat().st_ino)
    assert versions[0] == versions[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the journal knows a job by its name")
def test_reused_job_of_a_joined_sweep_is_renamed(study):
    for value in (1000, 25):
        (study / "sweep.toml").write_text(f"{SETTINGS}grid.energy.transmit_nj_per_bit = [{value}]")
        options = {"process_limit": 1, "report": False, "join": True}
        (row,) = run_sweep(study / "sweep.toml", study / "output", **options).rows
    assert row["job"].endswith("-25")
