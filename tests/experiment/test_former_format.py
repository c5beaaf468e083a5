"""Only a job that began in a former format keeps that release's reading of its inputs."""

import json

from msgspec.structs import replace
from tests.contacts.test_formats import create_overrides
from tests.contacts.test_plan_passes import PASSES, RING, format_passes
from tests.seeded.contact_plans import write_contact_plan

import orbitsplit
from orbitsplit.experiment.continuation.defaults import inherit_format_version
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US


def test_only_the_run_directory_gives_the_format_version(repository_directory, tmp_path):
    overrides = {"former_format_version": 3, "stop.max_versions": 1}
    scenario = orbitsplit.load_scenario(
        repository_directory / "tests/scenarios/tiny.toml", overrides
    )
    run = orbitsplit.run_job(scenario, tmp_path / "run", process_limit=1, report=False)
    assert inherit_format_version(scenario, run.path).former_format_version is None
    (run.path / "run.json").write_text(json.dumps(run.info | {"initial_format_version": 2}))
    assert inherit_format_version(scenario, run.path).former_format_version == 2


def test_former_job_keeps_its_pass_window_and_its_ineffective_key(repository_directory, tmp_path):
    write_contact_plan(tmp_path / "plan.csv", RING + format_passes(PASSES, (64, 64)))
    overrides = create_overrides(tmp_path / "plan.csv", "csv") | {"constellation.relay_nodes": [1]}
    scenario = orbitsplit.load_scenario(
        repository_directory / "tests/scenarios/tiny.toml", overrides
    )
    world = build_world(replace(scenario, former_format_version=3))
    assert world.timing.pass_window_us == 200 * SECOND_US
