"""Real jobs at several moments of one attempt, and what the tests do with them."""

import shutil
import subprocess
import sys

from tests.experiment.interruptions import SCENARIO_PATH, run_until_killed

from orbitsplit import load_run, run_job
from orbitsplit.experiment.job.saved_verdict import save_verdict
from orbitsplit.experiment.job.transfer import Epoch

SETTINGS = ["stop.max_versions=20"]
FIRST_EPOCH, SECOND_EPOCH = Epoch("job", 1, "identity"), Epoch("job", 2, "identity")
FINISHED_JOB = """
import sys
from pathlib import Path
from orbitsplit import load_scenario
from orbitsplit.experiment.job.coordinator import execute_job

directory = Path(sys.argv[1])
execute_job(
    load_scenario(directory / "scenario.toml"), directory, choose_process_limit=lambda _: 1,
    resume=True, cache_directory=None, is_on_worker=True,
)
"""


def resume_job(directory, settings=SETTINGS):
    return run_job(
        SCENARIO_PATH, directory, overrides=settings, resume=True, process_limit=1, report=False
    )


def finish_job(directory):
    subprocess.run([sys.executable, "-c", FINISHED_JOB, directory], check=True)
    save_verdict(directory)


def create_sources(parent):
    """`parent` gets the uninterrupted job, and one attempt after each of its checkpoints."""
    resume_job(parent / "expected")
    times_s, previous = load_run(parent / "expected").read_commit_times_s(), None
    for name, version in (("early", 6), ("middle", 12), ("late", 18)):
        if previous:
            shutil.copytree(previous, parent / name)
        time_s, previous = times_s[version] + 1, parent / name
        run_until_killed(previous, time_s + 200, [time_s], overrides=SETTINGS)
    finish_job(shutil.copytree(previous, parent / "finished"))


def create_job_directory(sources, directory):
    """Return a worker's directory of the job, before that has begun there."""
    directory.mkdir()
    for name in ("scenario.toml", "inputs.json", ".orbitsplit-lock"):
        shutil.copy(sources / "expected" / name, directory)
    return directory


def read_tree(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    files = {str(path.relative_to(directory)): path.read_bytes() for path in paths}
    return {name: content for name, content in files.items() if name != ".orbitsplit-id"}


def flip_bit(content, offset=10):
    return content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
