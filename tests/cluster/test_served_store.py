"""`sweep --cluster` on a served store keeps the promises of docs/cluster.md.

A closed `version_gate` blocks any job that would compute a version again.
"""

import shutil
import signal
import subprocess

import pytest

pytest.importorskip("distributed")

import distributed
import psutil
from tests.cluster.loopback import (
    WAIT_TIMEOUT_S,
    kill_tree,
    patch_environment,
    read_json,
    wait_until,
)
from tests.cluster.test_full_workers import FILLING_DISK
from tests.cluster.test_remote_jobs import THIRD_VERSION_US, format_settings
from tests.experiment.interruptions import assert_same_record
from tests.experiment.studies import format_strategy, write_study

import orbitsplit
from orbitsplit.experiment.sweep.command import CLUSTER_STORE_VARIABLE

LONG_JOB = ["stop.max_versions=24", "runtime.checkpoint_interval_s=0.2"]
SHORT_LEASE = "runtime.lease_timeout_s=3"
BLOCKED_INSTALLATION = """
import pathlib, sys, time
if "sweep" in sys.orig_argv:
    from orbitsplit.experiment.sweep.submission import submitter

    submitter.replace_job = lambda *_: pathlib.Path({marker_path!r}).touch() or time.sleep(600)
"""


class Study:
    def __init__(self, cluster, gate, scenario_path, directory, seeds=(1,)):
        self.cluster, self.gate, self.scenario_path = cluster, gate, scenario_path
        self.sweep_path, self.output = directory / "sweep.toml", directory / "out"
        self.sweep_path.write_text(f'base = "{scenario_path}"\ngrid.seed = {list(seeds)}\n')
        self.directory, self.seeds, self.overrides = directory, seeds, []

    def start_launcher(self, **options):
        arguments = ("sweep", self.sweep_path, "--output", self.output, "--processes=1")
        options["env"] = options.get("env", self.cluster.environment) | {
            CLUSTER_STORE_VARIABLE: "1"
        }
        return self.cluster.start_command(
            *arguments, *format_settings(self.overrides), span_machines="auto", **options
        )

    def list_job_directories(self, pattern="status.json"):
        try:
            paths = self.cluster.directory.glob(f"*/*/orbitsplit/worker-*/jobs/*/{pattern}")
            return [path.parent for path in paths]
        except FileNotFoundError:  # A worker has deleted a directory during the search.
            return self.list_job_directories(pattern)

    def wait_for_holder(self, version, excluded_directory=None):
        """Return the Dask worker and the directory of an attempt that has reached `version`."""

        def find_directory():
            for path in set(self.list_job_directories()) - {excluded_directory}:
                if (read_json(path / "status.json").get("version") or 0) >= version:
                    return path

        directory = wait_until(find_directory)
        option = f"--local-directory={directory.relative_to(self.cluster.directory).parts[0]}"
        return [worker for worker in self.cluster.workers if option in worker.args][-1], directory

    def list_stored_checkpoints(self):
        try:
            paths = list(self.output.glob(".orbitsplit-leases/jobs/*/*/checkpoints/*/manifest"))
        except FileNotFoundError:
            return []
        return [path for path in paths if int(path.parent.name) > THIRD_VERSION_US]

    def start_until_checkpoint(self):
        self.overrides += LONG_JOB
        self.gate.allow_versions(8)
        launcher = self.start_launcher()
        self.gate.advance_until(self.list_stored_checkpoints, range(8, 22), WAIT_TIMEOUT_S)
        return launcher

    def abandon_result(self):
        """A worker completes the job while its launcher is silent, and then the launcher is killed."""
        self.gate.allow_versions(1)
        launcher = self.start_launcher()
        worker, _ = self.wait_for_holder(1)
        kill_tree(launcher.pid, signal.SIGSTOP)
        self.gate.allow_versions()
        wait_until(lambda: self.list_job_directories("summary.json"))
        kill_tree(launcher.pid)
        launcher.wait()
        self.gate.allow_versions(0)
        return worker

    def check_completion(self, launcher):
        assert launcher.wait(WAIT_TIMEOUT_S) == 0
        self.check_jobs()

    def check_jobs(self):
        for seed in self.seeds:
            expected = self.directory / f"local-{seed}"
            shutil.rmtree(expected, ignore_errors=True)
            overrides = [*self.overrides, f"seed={seed}"]
            options = {"process_limit": 1, "report": False, "verify": False}
            orbitsplit.run_job(self.scenario_path, expected, overrides=overrides, **options)
            assert_same_record(directory := self.output / f"jobs/seed-{seed}", expected)
            assert read_json(directory / "verdict.json")["checks"]
            subprocess.run(
                ["sha256sum", "-c", "--quiet", "checksums.sha256"], cwd=directory, check=True
            )


@pytest.fixture
def study(cluster, version_gate, scenario_path, tmp_path):
    return Study(cluster, version_gate, scenario_path, tmp_path)


def create_factory_study(cluster, gate, directory):
    header = """
        GAIN = float(Path("gain.txt").read_text())
        Path("log.txt").write_text(str(GAIN))
        """
    files = {"rules.py": format_strategy(header), "gain.txt": "0.5"}
    write_study(directory, 'strategy.factory = "rules.py:Strategy"', files)
    return Study(cluster, gate, directory / "scenario.toml", directory)


def test_sweep_and_its_extension_run_under_tls_and_leave_nothing_behind(
    start_cluster, create_certificate, version_gate, scenario_path, tmp_path
):
    (certificate, key), prefix = create_certificate("cluster"), "DASK_DISTRIBUTED__COMM__"
    environment = {f"{prefix}REQUIRE_ENCRYPTION": "True", f"{prefix}TLS__CA_FILE": certificate}
    for role in ("SCHEDULER", "WORKER", "CLIENT"):
        environment |= {f"{prefix}TLS__{role}__CERT": certificate, f"{prefix}TLS__{role}__KEY": key}
    cluster = start_cluster(environment=environment)
    study = Study(cluster, version_gate, scenario_path, tmp_path, (1, 2, 3, 4))
    for version_count in (3, 6):
        study.overrides = [f"stop.max_versions={version_count}"]
        study.check_completion(study.start_launcher())
        assert not (study.output / ".orbitsplit-leases").exists()
        wait_until(lambda: not cluster.list_scratch_paths())
        wait_until(lambda: not any(psutil.Process(item.pid).children() for item in cluster.workers))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_job_of_a_lost_or_silent_machine_continues_from_its_checkpoint(study, signal_number):
    study.overrides = [SHORT_LEASE]
    launcher = study.start_until_checkpoint()
    worker, directory = study.wait_for_holder(1)
    kill_tree(worker.pid, signal_number)
    study.gate.allow_versions(0)
    study.wait_for_holder(2, directory)
    assert orbitsplit.read_status(study.output)["state"] == "running"
    kill_tree(worker.pid, signal.SIGCONT)
    study.gate.allow_versions()
    study.check_completion(launcher)


def test_result_outlives_the_launcher_the_scheduler_its_worker_and_a_rename(
    study, cluster, tmp_path
):
    worker = study.abandon_result()
    cluster.kill_scheduler()
    cluster.restart_scheduler()
    cluster.restart_worker(worker)
    study.output = study.output.rename(tmp_path / "moved")
    study.check_completion(study.start_launcher())
    wait_until(lambda: not study.list_job_directories())


def test_copy_of_the_output_neither_takes_nor_deletes_a_retained_result(study, tmp_path):
    study.abandon_result()
    original = study.output.rename(tmp_path / "original")
    shutil.copytree(original, study.output)
    study.gate.allow_versions()
    study.check_completion(study.start_launcher())
    assert study.list_job_directories("summary.json")


@pytest.mark.parametrize("is_edited", [False, True])
def test_retained_result_counts_only_if_its_inputs_are_unchanged(
    cluster, version_gate, tmp_path, is_edited
):
    study = create_factory_study(cluster, version_gate, tmp_path / "study")
    study.abandon_result()
    if is_edited:
        (study.directory / "gain.txt").write_text("0.25")
        version_gate.allow_versions()
    study.check_completion(study.start_launcher())
    artifacts = {path.read_text() for path in study.output.glob("jobs/*/artifacts/**/log.txt")}
    assert artifacts == ({"0.5", "0.25"} if is_edited else {"0.5"})


@pytest.mark.parametrize("join", [False, True])
def test_checkpoint_continues_without_the_cluster(study, cluster, join):
    study.overrides = [SHORT_LEASE]
    study.start_until_checkpoint()
    cluster.close()
    versions = []

    def record_version(jobs):
        versions.append(read_json(jobs[0].directory / "status.json").get("version"))

    options = {"overrides": study.overrides, "process_limit": 1, "report": False, "join": join}
    orbitsplit.run_sweep(
        study.sweep_path, study.output, progress_callback=record_version, **options
    )
    assert min(version for version in versions if version is not None) > 1
    study.check_jobs()


def test_result_that_a_killed_launcher_had_not_installed_needs_no_worker(study, cluster, tmp_path):
    marker_path = tmp_path / "blocked"
    patch = patch_environment(
        tmp_path / "patch", BLOCKED_INSTALLATION.format(marker_path=str(marker_path))
    )
    launcher = study.start_launcher(env=cluster.environment | patch)
    wait_until(marker_path.exists)
    kill_tree(launcher.pid)
    launcher.wait()
    for worker in cluster.workers:
        kill_tree(worker.pid)
    study.check_completion(study.start_launcher())
    assert not (study.output / ".orbitsplit-leases").exists()


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_jobs_save_a_checkpoint_when_their_launcher_ends(study, cluster, signal_number):
    """After SIGTERM the store has it. After SIGKILL the worker keeps it."""
    study.overrides = ["stop.max_versions=300"]
    study.gate.allow_versions(10)
    launcher = study.start_launcher()
    worker, directory = study.wait_for_holder(10)
    launcher.send_signal(signal_number)
    study.gate.allow_versions(299)
    launcher.wait(WAIT_TIMEOUT_S)
    wait_until(lambda: not psutil.Process(worker.pid).children())
    assert directory.exists() == (signal_number == signal.SIGKILL)
    assert bool(study.list_stored_checkpoints()) == (signal_number == signal.SIGTERM)
    study.gate.allow_versions(0)
    study.start_launcher()
    study.wait_for_holder(10, directory)
    assert not directory.exists()


def test_job_leaves_a_worker_whose_disk_fills(start_cluster, version_gate, scenario_path, tmp_path):
    source = FILLING_DISK.format(marker_path=str(marker_path := tmp_path / "full"))
    cluster = start_cluster(first_environment=patch_environment(tmp_path / "patch", source))
    for worker in cluster.workers[1:]:
        kill_tree(worker.pid)
    study = Study(cluster, version_gate, scenario_path, tmp_path)
    launcher = study.start_launcher()
    wait_until(marker_path.exists)
    cluster.restart_worker(cluster.workers[1])
    study.check_completion(launcher)


@pytest.mark.parametrize("cause", ["another version", "any user can replace"])
def test_command_fails_if_no_worker_can_compute(
    start_cluster, version_gate, scenario_path, tmp_path, cause
):
    source = "from orbitsplit.backends import build_identity as b; b.SOURCE_DIGEST = 'other'"
    environment = patch_environment(tmp_path / "patch", source * (cause == "another version"))
    cluster = start_cluster(first_environment=environment)
    if cause != "another version":
        cluster.directory.chmod(0o777)
    launcher = Study(cluster, version_gate, scenario_path, tmp_path).start_launcher(
        stderr=subprocess.PIPE, text=True
    )
    assert cause in launcher.communicate(timeout=WAIT_TIMEOUT_S)[1]
    assert launcher.returncode == 1


def test_duplicate_job_is_copied_from_its_original(study):
    with study.sweep_path.open("a") as stream:
        stream.write('grid."energy.compute_nj_per_flop" = [1, 3]\n')
    assert study.start_launcher().wait(WAIT_TIMEOUT_S) == 0
    summaries = list(map(read_json, study.output.glob("jobs/*/summary.json")))
    assert len(summaries) == 2 and summaries[0]["wall_time_s"] == summaries[1]["wall_time_s"]
    assert len(list(study.output.glob("jobs/*/verdict.json"))) == 2


def test_wait_for_workers_ends_at_the_timeout(study, cluster):
    for worker in cluster.workers:
        kill_tree(worker.pid)
    study.overrides = ["runtime.cluster_timeout_s=1"]
    launcher = study.start_launcher(stderr=subprocess.PIPE, text=True)
    assert "waited for a Dask worker" in launcher.communicate(timeout=WAIT_TIMEOUT_S)[1]
    assert launcher.returncode == 75


def test_adaptive_cluster_starts_a_worker_and_retires_it(scenario_path, tmp_path, monkeypatch):
    monkeypatch.setenv(CLUSTER_STORE_VARIABLE, "1")
    options = {"host": "127.0.0.1", "dashboard_address": "127.0.0.1:0", "threads_per_worker": 1}
    with distributed.LocalCluster(
        n_workers=0, local_directory=tmp_path / "w", **options
    ) as cluster:
        cluster.adapt(minimum=0, maximum=1, interval="100ms")
        study = Study(cluster, None, scenario_path, tmp_path)
        orbitsplit.run_sweep(
            study.sweep_path,
            study.output,
            cluster=cluster.scheduler_address,
            process_limit=1,
            report=False,
        )
        wait_until(lambda: not cluster.scheduler.workers)
    study.check_jobs()
