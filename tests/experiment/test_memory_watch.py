"""Commands that need more memory than their estimates say.

The fork server reads a simulated allowance, which a function of its tasks and processes exhausts.
"""

import json
import subprocess
import sys

import pytest
from tests.experiment.studies import TINY_SCENARIO

from orbitsplit import InputError, run_job, run_sweep
from orbitsplit.experiment.execution import capacity, memory_watch
from orbitsplit.experiment.execution.capacity import Resources
from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.records.run import Run
from orbitsplit.system_limits import Allowance

OVERRIDES = {"stop.max_versions": 12}
SITE_SOURCE = """
import sys

if "orbitsplit.experiment.fork_server" in sys.orig_argv:
    import json, os
    from pathlib import Path
    from orbitsplit.experiment.execution import memory_watch
    from orbitsplit.system_limits import Allowance

    def read_allowance():
        directories = [path.parent for path in Path({directory!r}).rglob("status.json")]
        pids = [json.loads((path / "status.json").read_text())["coordinator_pid"] for path in directories]
        job_count = sum(os.path.exists(f"/proc/{{pid}}") for pid in pids)
        version_count = max((len(list(path.glob("versions/*.json"))) for path in directories), default=0)
        process_count = len(memory_watch._list_process_ids())
        return Allowance(0 if {condition} else 1 << 40, "memory.max")

    def retry_read():
        try:
            return read_allowance()
        except (OSError, ValueError):  # A job has replaced a file.
            return Allowance(1 << 40, "memory.max")

    memory_watch.read_memory_allowance = retry_read
    memory_watch.MAX_INTERVAL_S = 0.01
    memory_watch.MIN_OWN_FRACTION = {own_fraction}
"""


@pytest.fixture
def exhaust_memory(tmp_path, monkeypatch):
    def install_condition(condition, own_fraction=0):
        (site := tmp_path / "site").mkdir()
        source = SITE_SOURCE.format(
            directory=str(tmp_path / "out"), condition=condition, own_fraction=own_fraction
        )
        (site / "sitecustomize.py").write_text(source)
        monkeypatch.syspath_prepend(site)

    return install_condition


def read_digests(directory):
    return [manifest["digest"] for manifest in Run(directory).manifests]


@pytest.fixture(scope="module")
def expected_digests(tmp_path_factory):
    directory = tmp_path_factory.mktemp("unlimited") / "run"
    run_job(TINY_SCENARIO, directory, overrides=OVERRIDES, process_limit=1, report=False)
    return read_digests(directory)


@pytest.mark.parametrize("max_process_count", [30, 8])
def test_job_continues_with_fewer_processes(
    exhaust_memory, tmp_path, expected_digests, max_process_count
):
    exhaust_memory(f"job_count and version_count > 2 and process_count > {max_process_count}")
    run = run_job(TINY_SCENARIO, tmp_path / "out", overrides=OVERRIDES, report=False)
    assert (run.summary["status"], run.summary["unplanned_faults"]) == ("finished", [])
    assert run.summary["process_count"] < max_process_count
    assert run.verdict.passed
    assert read_digests(tmp_path / "out") == expected_digests


@pytest.mark.parametrize("condition", ["job_count > 1", "job_count > 1 or process_count > 30"])
def test_sweep_continues_with_fewer_jobs(exhaust_memory, tmp_path, expected_digests, condition):
    path = tmp_path / "sweep.toml"
    path.write_text(f'base = "{TINY_SCENARIO}"\n[grid]\nseed = [1, 2, 3]\n')
    exhaust_memory(f"job_count and version_count > 2 and ({condition})")
    reasons = set()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(capacity, "count_cores", lambda: 8)
        run_sweep(
            path,
            tmp_path / "out",
            overrides=OVERRIDES,
            report=False,
            progress_callback=lambda jobs: reasons.update(*(job.restart_reasons for job in jobs)),
        )
    assert any(reason.startswith("out of memory: memory.max") for reason in reasons)
    for directory in (tmp_path / "out/jobs").iterdir():
        assert Run(directory).summary["status"] == "finished"
        assert json.loads((directory / "verdict.json").read_text())["passed"]
    assert read_digests(tmp_path / "out/jobs/seed-1") == expected_digests


def test_job_that_cannot_start_in_one_process_is_refused(exhaust_memory, tmp_path):
    exhaust_memory("True")
    with pytest.raises(InputError, match=r"out of memory: memory\.max .* alone in one process"):
        run_job(TINY_SCENARIO, tmp_path / "out", process_limit=1)
    assert not (tmp_path / "out").exists()


def test_job_that_outgrows_one_process_fails_and_can_be_resumed(
    exhaust_memory, tmp_path, expected_digests
):
    exhaust_memory("version_count > 2")
    options = {"overrides": OVERRIDES, "process_limit": 1, "report": False}
    summary = run_job(TINY_SCENARIO, tmp_path / "out", verify=False, **options).summary
    assert summary["status"] == "failed"
    assert "alone in one process" in summary["reason"]
    (tmp_path / "site/sitecustomize.py").unlink()
    assert run_job(TINY_SCENARIO, tmp_path / "out", resume=True, **options).verdict.passed
    assert read_digests(tmp_path / "out") == expected_digests


def test_shortage_that_other_programs_cause_stops_no_small_job(exhaust_memory, tmp_path):
    exhaust_memory("True", own_fraction=10)
    run = run_job(TINY_SCENARIO, tmp_path / "out", process_limit=4, report=False)
    assert (run.summary["status"], run.summary["process_count"]) == ("finished", 4)


def test_nothing_more_starts_near_the_limit(monkeypatch, tmp_path):
    first, second = (
        Task(kind="verify", directory=str(tmp_path / name), cache_directory="", hang_timeout_s=60)
        for name in "ab"
    )
    executor = LocalExecutor(Resources(998, 8, 10 << 30))
    try:
        executor.start_task(first)
        for byte_count, expected in ((8 << 30, True), (1 << 30, False)):
            allowance = Allowance(byte_count, "memory.max")
            monkeypatch.setattr(memory_watch, "read_memory_allowance", lambda own=allowance: own)
            assert executor.has_capacity(second) == expected
    finally:
        executor.close()


SHORTAGE_SOURCE = """
import mmap, os, sys
from orbitsplit.experiment.execution import memory_watch
from orbitsplit.experiment.execution.capacity import Resources
from orbitsplit.system_limits import Allowance

with open(sys.argv[1], "w+b") as file:
    file.truncate(300 << 20)
    memory = {expression}
memory[::mmap.PAGESIZE]
read_end, write_end = os.pipe()
for _ in range(8):
    if not os.fork():
        os.close(write_end)
        os._exit(len(os.read(read_end, 1)))
memory_watch.read_memory_allowance = lambda: Allowance(0, "memory.max")
print(memory_watch.MemoryWatch(Resources(998, 2, 1 << 30)).find_shortage(True) is not None)
"""


@pytest.mark.parametrize(
    ("expression", "is_stopped"),
    [
        ("mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)", False),
        ("b'x' * (60 << 20)", False),
        ("b'x' * (300 << 20)", True),
        ("mmap.mmap(-1, 300 << 20)", True),
    ],
    ids=["mapped_file", "inherited_pages", "anonymous", "shared"],
)
def test_own_memory_excludes_the_page_cache_and_counts_each_page_once(
    tmp_path, expression, is_stopped
):
    if "fileno" in expression and " tmpfs " in subprocess.getoutput(f"df -T {tmp_path}"):
        pytest.skip("the pages of a file in tmpfs are not reclaimable")
    command = [
        sys.executable,
        "-c",
        SHORTAGE_SOURCE.format(expression=expression),
        tmp_path / "data",
    ]
    assert subprocess.check_output(command, text=True, timeout=60) == f"{is_stopped}\n"
