"""A sweep checks each job with its own settings, before any is trained."""

import csv
import shutil

import msgspec
import pytest
from tests.experiment.releases import resume_sweep

from orbitsplit import InputError, run_sweep
from orbitsplit.experiment.execution.executor import DiskSize
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.experiment.sweep import sweep_checks
from orbitsplit.experiment.sweep.scheduler import Scheduler
from orbitsplit.experiment.sweep.sweep_checks import SweepChecks

CENTRAL_JOBS = 'training.scheme = "central"\nmodel.hidden_units = [2048]\n[grid]\nseed = [1, 2]\n'


def limit_free_space(monkeypatch, byte_count):
    """Only the launcher, which checks the sweep's total, sees the limit."""
    usage = shutil.disk_usage(".")._replace(free=byte_count)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)


def count_version_bytes(directory):
    return sum(path.stat().st_size for path in directory.glob("jobs/*/versions/*.safetensors"))


@pytest.mark.parametrize(
    "tables",
    [
        'energy.deplete_batteries = true\ngrid."energy.battery_wh" = [1, 1e-9]\n',
        'stop.target_value = 0.01\ngrid."stop.target_metric" = ["auroc_1", "auroc_2"]\n',
    ],
    ids=["energy", "stop"],
)
def test_invalid_job_refuses_the_sweep_before_any_training(tables, tmp_path):
    with pytest.raises(InputError, match=r"^job "):
        resume_sweep(tmp_path / "sweep", tables=tables)
    assert not (tmp_path / "sweep").exists()


def test_large_sweep_checks_every_swept_value_before_any_training(tmp_path, monkeypatch):
    monkeypatch.setattr(sweep_checks, "FIRST_CHECK_COUNT", 4)
    tables = "energy.deplete_batteries = true\n[grid]\nenergy.battery_wh = [1, 2, 1e-9]\n"
    tables += "training.batch_size = [2, 4]\nseed = [1, 2, 3]\n"
    with pytest.raises(InputError, match=r"^job battery_wh-1e-09"):
        resume_sweep(tmp_path / "sweep", tables=tables)
    assert not (tmp_path / "sweep").exists()


def test_late_check_fails_its_job_and_stops_no_other(tmp_path, monkeypatch):
    monkeypatch.setattr(sweep_checks, "FIRST_CHECK_COUNT", 1)
    tables = "data.replacement = false\nstop.max_versions = 1\n[grid]\nseed = [3, 4]\n"
    valid, invalid = resume_sweep(tmp_path / "sweep", tables=tables).rows
    assert (valid["status"], invalid["status"]) == ("finished", "failed")
    assert invalid["reason"].startswith("data.replacement")


@pytest.mark.parametrize("first_check_count", [1, 64])
def test_infeasible_points_are_rows_with_their_reasons(
    repository_directory, tmp_path, monkeypatch, first_check_count
):
    monkeypatch.setattr(sweep_checks, "FIRST_CHECK_COUNT", first_check_count)
    path = tmp_path / "sweep.toml"
    path.write_text(
        f'base = "{repository_directory}/tests/scenarios/ground.toml"\nstop.max_versions = 1\n'
        "[variants.feasible]\n"
        "[variants.staleness]\nround.max_staleness_versions = 0\n"
        "[variants.buffer]\nconstellation.buffer_bytes = 100\n"
        "[variants.no_pass]\nconstellation.min_elevation_deg = 89\n"
    )
    causes = ["excludes region", "cannot hold one payload", "no relay ever sees"]
    for _ in range(2):  # The second command finds only the infeasible jobs incomplete.
        result = run_sweep(path, tmp_path / "sweep", process_limit=1)
        with (tmp_path / "sweep/results.csv").open() as stream:
            feasible, *rows = csv.DictReader(stream)
        assert (feasible["status"], feasible["verified"].lower()) == ("finished", "true")
        for row, cause in zip(rows, causes, strict=True):
            assert row["status"] == "failed"
            assert row["reason"].startswith("infeasible: ")
            assert cause in row["reason"]
            assert cause in result.report_path.read_text()


def test_sweep_without_a_feasible_job_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"^job seed-1: infeasible: links\.crosslink_kbit_s"):
        resume_sweep(
            tmp_path / "sweep", tables="links.crosslink_kbit_s = 0.01\ngrid.seed = [1, 2]\n"
        )
    assert not (tmp_path / "sweep").exists()


def test_jobs_with_late_checks_get_their_sizes_and_results(tmp_path, monkeypatch):
    tables = "stop.max_versions = 1\n[grid]\nseed = [1, 2, 3]\n"
    expected_jobs = resume_sweep(tmp_path / "early", tables=tables).jobs
    monkeypatch.setattr(sweep_checks, "FIRST_CHECK_COUNT", 1)
    jobs = resume_sweep(tmp_path / "late", tables=tables).jobs
    assert [(job.size, job.summary["final_digest"]) for job in jobs] == [
        (job.size, job.summary["final_digest"]) for job in expected_jobs
    ]


def test_each_job_has_its_own_model_size(tmp_path):
    tables = "stop.max_versions = 1\n[variants.small]\n"
    tables += "[variants.large]\ndata.synthetic.image_shape = [32, 32]\n"
    small, large = resume_sweep(tmp_path / "sweep", tables=tables).jobs
    assert small.size.version_byte_count < large.size.version_byte_count


def test_extension_needs_space_only_for_its_new_versions(tmp_path, monkeypatch):
    directory = tmp_path / "sweep"
    resume_sweep(directory, {"stop.max_versions": 20}, CENTRAL_JOBS)
    limit_free_space(monkeypatch, count_version_bytes(directory) // 2)
    with pytest.raises(InputError, match="of disk"):
        resume_sweep(directory, {"stop.max_versions": 60}, CENTRAL_JOBS)
    rows = resume_sweep(directory, {"stop.max_versions": 21}, CENTRAL_JOBS).rows
    assert [row["version_count"] for row in rows] == [21, 21]


def test_disk_space_covers_the_sum_of_all_jobs(tmp_path, monkeypatch):
    resume_sweep(tmp_path / "short", {"stop.max_versions": 1}, CENTRAL_JOBS)
    limit_free_space(monkeypatch, 10 * count_version_bytes(tmp_path / "short"))
    with pytest.raises(InputError, match="of disk"):
        resume_sweep(tmp_path / "sweep", tables=f'{CENTRAL_JOBS}"stop.max_versions" = [1, 30]\n')


@pytest.mark.parametrize(("peak_count", "expected_count"), [(0.5, 1), (1.5, 2), (2.5, 3)])
def test_jobs_start_only_while_their_peaks_fit_the_disk(
    tmp_path, monkeypatch, peak_count, expected_count
):
    """Beside one job's peak and all results, the disk has room for `peak_count` jobs' other files."""
    final_count, temporary_count, running_counts = 1000, 10_000, []

    def accept_check(self, job, result):
        size = DiskSize(final_count, final_count + temporary_count)
        accept_any_check(self, job, msgspec.structs.replace(result, disk_size=size))

    def prepare_attempt(self, job):
        prepare_any_attempt(self, job)
        running_counts.append(sum(job.state == "running" for job in self.jobs))

    accept_any_check, prepare_any_attempt = SweepChecks._accept_check, Scheduler._prepare_attempt
    monkeypatch.setattr(SweepChecks, "_accept_check", accept_check)
    monkeypatch.setattr(Scheduler, "_prepare_attempt", prepare_attempt)
    monkeypatch.setattr(LocalExecutor, "has_capacity", lambda *_: True)
    limit_free_space(monkeypatch, 4 * final_count + int((1 + peak_count) * temporary_count))
    tables = "stop.max_versions = 1\n[grid]\nseed = [1, 2, 3, 4]\n"
    rows = resume_sweep(tmp_path / "sweep", tables=tables).rows
    assert [row["status"] for row in rows] == ["finished"] * 4
    assert max(running_counts) == expected_count


def test_sweep_is_refused_if_its_last_job_could_not_start(tmp_path, monkeypatch):
    def accept_check(self, job, result, accept_any_check=SweepChecks._accept_check):
        size = DiskSize(1000, 11_000)
        accept_any_check(self, job, msgspec.structs.replace(result, disk_size=size))

    monkeypatch.setattr(SweepChecks, "_accept_check", accept_check)
    limit_free_space(monkeypatch, 1000 + 11_000 - 1)
    with pytest.raises(InputError, match="of disk"):
        resume_sweep(tmp_path / "sweep", tables=CENTRAL_JOBS)


def test_extension_that_no_longer_fits_leaves_its_job_complete(tmp_path, monkeypatch):
    """Another program fills the disk after the sweep's check."""

    def check_first_jobs(self, check_any_jobs=SweepChecks.check_first_jobs):
        check_any_jobs(self)
        limit_free_space(monkeypatch, 1000)

    resume_sweep(directory := tmp_path / "sweep", {"stop.max_versions": 2}, CENTRAL_JOBS)
    expected = {path: path.read_bytes() for path in directory.glob("jobs/*/summary.json")}
    monkeypatch.setattr(SweepChecks, "check_first_jobs", check_first_jobs)
    rows = resume_sweep(directory, {"stop.max_versions": 4}, CENTRAL_JOBS).rows
    assert ["of disk" in (row["reason"] or "") for row in rows] == [True, True]
    assert len(expected) == 2 and expected == {path: path.read_bytes() for path in expected}
