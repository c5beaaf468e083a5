"""A job of an earlier format continues with inputs that only later releases refuse."""

import numpy as np
import pytest
from tests.contacts.test_formats import create_overrides
from tests.contacts.test_plan_passes import PASSES, RING, format_passes
from tests.experiment.releases import SCENARIO_PATH, resume_run
from tests.record_edits import write_run_info
from tests.seeded.contact_plans import write_contact_plan

from orbitsplit import InputError, evaluate_run, load_scenario
from orbitsplit.experiment.job.migration.settings import apply_kept_defaults
from orbitsplit.records.earlier_settings import list_earlier_defaults
from orbitsplit.records.files import hash_file
from orbitsplit.simulation.world import build_world

LABELS = np.arange(24) % 3
IMAGES = (np.random.default_rng(1).normal(size=(3, 8, 8))[LABELS]).astype(np.float32)
ARRAYS = {
    "train_images": IMAGES,
    "train_labels": LABELS,
    "test_images": IMAGES,
    "test_labels": LABELS,
}
# By case: the last format that accepted it, and the arrays that it adds or replaces.
DATA_CASES = {
    "similar_array": (2, {"val_images": IMAGES, "val_labels": LABELS}),
    "one_validation_array": (2, {"validation_images": IMAGES}),
    "repeated_names": (1, {"class_names": np.array(["owl", "other", "other"])}),
    "other_scale": (1, {"test_images": 10 * IMAGES}),
}


def write_data_scenario(directory):
    """Return the path of a scenario that reads `data.npz` in `directory`."""
    before, _, after = SCENARIO_PATH.read_text().partition("[data.synthetic]")
    path = directory / "scenario.toml"
    path.write_text(f'{before}path = "data.npz"\n{after[after.index("[model]") :]}')
    return path


def assert_only_earlier_job_is_accepted(scenario, format_version):
    build_world(apply_kept_defaults(scenario, list_earlier_defaults(format_version), ()))
    with pytest.raises(InputError):
        build_world(scenario)


def test_earlier_job_keeps_its_ineffective_relay_nodes(repository_directory, tmp_path):
    write_contact_plan(tmp_path / "plan.csv", RING + format_passes(PASSES, (64, 64)))
    overrides = create_overrides(tmp_path / "plan.csv", "csv") | {"constellation.relay_nodes": [1]}
    scenario = load_scenario(repository_directory / "tests/scenarios/tiny.toml", overrides)
    assert_only_earlier_job_is_accepted(scenario, 3)


@pytest.mark.parametrize("case", DATA_CASES)
def test_former_job_keeps_its_data_set(tmp_path, case):
    format_version, arrays = DATA_CASES[case]
    np.savez(tmp_path / "data.npz", **ARRAYS | arrays)
    assert_only_earlier_job_is_accepted(
        load_scenario(write_data_scenario(tmp_path)), format_version
    )


@pytest.mark.parametrize(
    ("key", "content"),
    [
        ("fleet.relays_path", "relay,latitude_deg,longitude_deg,region,sensors\n0,35,20,north,9\n"),
        ("sensors.path", "sensor,awake_fraction,sensor_kbits_s\n0,1,5\n"),
    ],
    ids=["relays", "sensors"],
)
def test_former_job_ignores_a_similar_column(tmp_path, key, content):
    (tmp_path / "table.csv").write_text(content)
    overrides = {key: str(tmp_path / "table.csv"), "fleet.regions": [{"name": "north"}]}
    if key == "sensors.path":
        del overrides["fleet.regions"]
    assert_only_earlier_job_is_accepted(load_scenario(SCENARIO_PATH, overrides), 1)


@pytest.mark.parametrize("case", DATA_CASES)
def test_former_run_is_evaluated_on_its_data_set(tmp_path, case):
    format_version, arrays = DATA_CASES[case]
    np.savez(tmp_path / "data.npz", **ARRAYS)
    run = resume_run(tmp_path / "run", ["stop.max_versions=1"], write_data_scenario(tmp_path))
    np.savez(tmp_path / "data.npz", **ARRAYS | arrays)
    info = run.info | {"initial_format_version": format_version}
    info["class_names"] = list(arrays.get("class_names", info["class_names"]))
    info["provenance"]["input_sha256"]["data.path"] = hash_file(tmp_path / "data.npz")
    if format_version == 1:
        del info["preprocessing"]
    write_run_info(run.path, info)
    assert evaluate_run(run.path)["label_counts"] == [8, 8, 8]
