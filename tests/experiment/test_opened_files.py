"""A job's inputs are the files that its code reads, and each of its processes checks them."""

import os

import numpy as np
import pytest
import safetensors.numpy
from tests.experiment.studies import (
    MODEL_SETTINGS,
    STRATEGY_SETTINGS,
    extend_study,
    format_model,
    format_strategy,
    get_digest,
    get_merge_result,
    list_input_names,
    run_study,
    write_files,
    write_study,
)

from orbitsplit import InputError, load_run, load_scenario, run_sweep
from orbitsplit.experiment.execution.capacity import measure_machine
from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.experiment.execution.task_runner import run_tasks
from orbitsplit.experiment.job.inputs import describe_inputs
from orbitsplit.experiment.job.output_directory import initialize_run_directory
from orbitsplit.verify import verify_run

EXTENSION = {"resume": True, "overrides": {"stop.max_versions": 3}}
READ_GAIN = "float(Path(__file__).with_name('gain.txt').read_text())"
OPTIONAL_IMPORT = "try:\n    from {} import GAIN\nexcept ImportError:\n    GAIN = 1"
# The strategy's source, the other files, and the edit that changes its result
READERS = {
    "top level": (
        format_strategy(gain="GAIN", header=f"GAIN = {READ_GAIN}"),
        {"gain.txt": "1"},
        {"gain.txt": "2"},
    ),
    "after the trial": (
        format_strategy(gain=f"(1 if summary.version < 2 else {READ_GAIN})"),
        {"gain.txt": "1"},
        {"gain.txt": "2"},
    ),
    "other working directory": (
        format_strategy(
            "import os\nos.chdir(Path(__file__).parent)\nGAIN = float(open('gain.txt').read())"
        ),
        {"gain.txt": "1"},
        {"gain.txt": "2"},
    ),
    "package data": (
        format_strategy("import pkgutil\nGAIN = float(pkgutil.get_data('library', 'gain.txt'))"),
        {"library/__init__.py": "", "library/gain.txt": "1"},
        {"library/gain.txt": "2"},
    ),
    "optional file": (
        format_strategy(
            gain=f"({READ_GAIN} if Path(__file__).with_name('gain.txt').exists() else 1)"
        ),
        {},
        {"gain.txt": "2"},
    ),
    "computed import": (
        format_strategy("import importlib\nGAIN = importlib.import_module('gain' + 's').GAIN"),
        {"gains.py": "GAIN = 1"},
        {"gains.py": "GAIN = 2"},
    ),
    "optional import": (
        format_strategy(OPTIONAL_IMPORT.format("gains")),
        {},
        {"gains.py": "GAIN = 2"},
    ),
    "optional import of a package's module": (
        format_strategy(OPTIONAL_IMPORT.format("library.gains")),
        {"library/__init__.py": ""},
        {"library/gains.py": "GAIN = 2"},
    ),
}


@pytest.mark.parametrize("kind", READERS)
def test_changed_file_is_named_and_the_snapshot_continues(tmp_path, kind):
    source, files, edit = READERS[kind]
    run = run_study(write_study(tmp_path, STRATEGY_SETTINGS, {"strategy.py": source, **files}))
    assert get_merge_result(run.verdict) == "kept"
    expected = get_digest(run_study(tmp_path, "reference", overrides=EXTENSION["overrides"]))
    write_files(tmp_path, edit)
    with pytest.raises(InputError, match=r"gains?\.(txt|py).*--use-snapshot"):
        run_study(tmp_path, **EXTENSION)
    assert get_merge_result(verify_run(run)) == "kept"
    assert get_digest(run_study(tmp_path, use_snapshot=True, **EXTENSION)) == expected
    with pytest.raises(InputError, match=r"gains?\.(txt|py)"):
        extend_study(tmp_path, max_versions=4)


def test_file_that_native_code_opens_is_an_input(tmp_path):
    header = """
        from safetensors.torch import load_file
        GAIN = float(load_file(Path(__file__).with_name("gain.safetensors"))["gain"])
        """
    write_study(tmp_path, MODEL_SETTINGS, {"model.py": format_model(header)})
    safetensors.numpy.save_file({"gain": np.ones(1)}, tmp_path / "gain.safetensors")
    run = run_study(tmp_path)
    safetensors.numpy.save_file({"gain": np.zeros(1)}, tmp_path / "gain.safetensors")
    with pytest.raises(InputError, match=r"gain\.safetensors"):
        extend_study(tmp_path)
    assert run.load_model()[0][0].gain == 1


def test_equal_factories_that_read_different_files_are_different_jobs(tmp_path):
    sweep = 'base = "scenario.toml"\n'
    for name, gain in {"a": "1", "b": "2", "c": "2"}.items():
        write_files(tmp_path / name, {"strategy.py": READERS["top level"][0], "gain.txt": gain})
        sweep += f'variants.{name}.strategy.factory = "{name}/strategy.py:Strategy"\n'
    write_study(tmp_path, "", {"sweep.toml": sweep})
    for _ in range(2):
        result = run_sweep(tmp_path / "sweep.toml", tmp_path / "out", process_limit=1, report=False)
        first, second, third = (job.summary for job in result.jobs)
        assert first["final_digest"] != second["final_digest"]
        assert second["final_digest"] == third["final_digest"]
        assert result.verdict.passed


def test_moved_study_forks_and_extends_although_its_code_writes_files(tmp_path):
    header = f"""
        GAIN = {READ_GAIN}
        with open(Path(__file__).with_name("calls.log"), "a") as log:
            log.write("call")
        Path(__file__).with_name("calls.log").read_text()
        """
    files = {"strategy.py": format_strategy(header), "gain.txt": "1"}
    study = write_study(tmp_path / "old", STRATEGY_SETTINGS, files)
    change = {"training.learning_rate": 0.01}
    run_study(study)
    run_study(study, "fork", fork=study / "run", at_version=1, overrides=change)
    study = study.rename(tmp_path / "new")
    runs = [
        run_study(study, "fork", resume=True, overrides=change | EXTENSION["overrides"]),
        run_study(study, "second-fork", fork=study / "run", at_version=1, overrides=change),
        run_study(study, **EXTENSION),
    ]
    assert [get_merge_result(run.verdict) for run in runs] == ["kept"] * 3


def test_file_that_is_edited_during_a_job_does_not_reach_it(tmp_path):
    # The shell's write is not the factory's own. It happens once, at the second commit.
    edit = f"summary.version == 2 and os.system('cd {tmp_path}; mv edited.txt gain.txt 2>&-') * 0"
    source = format_strategy(f"import os\nGAIN = {READ_GAIN}", gain=f"(({edit}) + GAIN)")
    study = write_study(tmp_path, STRATEGY_SETTINGS, {"strategy.py": source, "gain.txt": "1"})
    options = {"overrides": {"stop.max_versions": 4}, "process_limit": 3}
    expected = run_study(study, "reference", **options).summary["final_digest"]
    write_files(study, {"edited.txt": "2"})
    assert get_digest(run_study(study, **options)) == expected
    assert (study / "gain.txt").read_text() == "2"


@pytest.mark.parametrize("kind", ["job", "check"])
@pytest.mark.parametrize("name", ["relays.csv", "gains.py"])
def test_task_checks_its_inputs_without_the_launcher(tmp_path, kind, name):
    files = {
        "strategy.py": format_strategy("from gains import GAIN"),
        "gains.py": "GAIN = 1\n",
        "relays.csv": "relay,region,latitude_deg,longitude_deg\n0,north,35,20\n1,south,-25,-60\n",
    }
    regions = 'fleet.regions = [{name = "north", latitude_deg = 35, longitude_deg = 20}, {name = "south", latitude_deg = -25, longitude_deg = -60}]\n'
    write_study(tmp_path, f'{STRATEGY_SETTINGS}fleet.relays_path = "relays.csv"\n{regions}', files)
    scenario = load_scenario(tmp_path / "scenario.toml")
    (directory := tmp_path / "run").mkdir()
    initialize_run_directory(directory, scenario, describe_inputs(scenario))
    write_files(tmp_path, {name: files[name].replace("35", "36").replace("= 1", "= 2")})
    task = Task(
        kind=kind,
        directory=str(directory),
        cache_directory=str(tmp_path),
        hang_timeout_s=60,
        process_limit=1,
    )
    executor = LocalExecutor(measure_machine())
    try:
        result = run_tasks(executor, [task])[task]
    finally:
        executor.close()
    assert result.outcome == "invalid_input"
    assert name in result.reason


def test_new_hard_link_does_not_undo_a_job(tmp_path):
    files = {
        "strategy.py": format_strategy(gain="1"),
        "sweep.toml": 'base = "scenario.toml"\ngrid.seed = [1]',
    }
    study = write_study(tmp_path, STRATEGY_SETTINGS + "", files)

    def link_input(jobs):
        if (jobs[0].directory / "run.json").exists() and not (study / "link.py").exists():
            os.link(study / "strategy.py", study / "link.py")

    options = {"process_limit": 1, "report": False, "overrides": {"stop.max_versions": 30}}
    result = run_sweep(study / "sweep.toml", study / "out", progress_callback=link_input, **options)
    assert (result.jobs[0].get_status(), result.jobs[0].restart_reasons) == ("finished", [])


def test_file_that_the_seed_chooses_is_an_input_of_that_job_alone(tmp_path):
    model = format_model(
        gain="float(Path(__file__).with_name(f'{torch.initial_seed()}.txt').read_text())"
    )
    files = {"model.py": model, "1.txt": "1", "2.txt": "2", "sweep.toml": 'base = "scenario.toml"'}
    write_study(tmp_path, MODEL_SETTINGS, files)
    for seeds in ([1], [2, 1]):
        options = {"overrides": [f"grid.seed={seeds}"], "process_limit": 1, "report": False}
        result = run_sweep(tmp_path / "sweep.toml", tmp_path / "out", **options)
    assert [load_run(job.directory).load_model()[0][0].gain for job in result.jobs] == [2, 1]


def test_file_that_a_subprocess_reads_is_an_input(tmp_path):
    header = "import subprocess\nGAIN = float(subprocess.check_output(['cat', 'gain.txt']))"
    files = {"strategy.py": format_strategy(header), "gain.txt": "1"}
    run = run_study(write_study(tmp_path, STRATEGY_SETTINGS, files))
    assert "gain.txt" in list_input_names(run)


def test_file_that_native_code_writes_is_no_input(tmp_path):
    header = """
        import tempfile
        with tempfile.TemporaryDirectory() as directory:
            torch.save(2.0, f"{directory}/gain.pt")
            GAIN = torch.load(f"{directory}/gain.pt")
        """
    run = run_study(write_study(tmp_path, MODEL_SETTINGS, {"model.py": format_model(header)}))
    assert run.summary["status"] == "finished"
    assert run.load_model()[0][0].gain == 2


def test_optional_file_that_appears_during_a_job_does_not_reach_it(tmp_path):
    edit = f"summary.version == 2 and os.system('cd {tmp_path}; mv new.txt gain.txt 2>&-') * 0"
    header = f"import os\nGAIN = {READ_GAIN} if os.path.exists('gain.txt') else 1"
    source = format_strategy(header, gain=f"(({edit}) + GAIN)")
    study = write_study(tmp_path, STRATEGY_SETTINGS, {"strategy.py": source})
    options = {"overrides": {"stop.max_versions": 4}}
    expected = get_digest(run_study(study, "reference", **options))
    write_files(study, {"new.txt": "2"})
    assert get_digest(run_study(study, **options)) == expected
    assert (study / "gain.txt").exists()
