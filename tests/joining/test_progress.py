"""What `watch` and `status` can read of a joined sweep's jobs before they are in jobs/."""

from orbitsplit import read_status
from orbitsplit.experiment.sweep.joining.progress import ProgressCopier
from orbitsplit.experiment.sweep.joining.results import RESULT_NAME, get_epoch_directory
from orbitsplit.experiment.sweep.joining.shared_directory import open_leases
from orbitsplit.experiment.sweep.log.status import LogStatus


def test_copy_follows_appends_and_replacements_until_the_job_ends(tmp_path):
    job_directory, command_directory = tmp_path / "job", tmp_path / "command"
    for directory in (job_directory, command_directory):
        directory.mkdir()
    source_path, copy_path = job_directory / "metrics.csv", command_directory / "progress/a"
    copier = ProgressCopier(command_directory)

    def copy_metrics():
        copier.copy_progress({"a": job_directory})
        return (copy_path / "metrics.csv").read_text() if copy_path.exists() else None

    assert copy_metrics() is None
    (job_directory / "scenario.toml").write_text("seed = 1")
    for text in ("version\n", "version\n0\n1", "version\n0\n1\n", "version\n"):
        source_path.write_text(text)
        assert copy_metrics() == text
    (replacement_path := tmp_path / "replacement").write_text("VERSION\n0\n")
    replacement_path.replace(source_path)
    assert copy_metrics() == "VERSION\n0\n"
    assert (copy_path / "scenario.toml").read_text() == "seed = 1"
    copier.copy_progress({})
    assert not copy_path.exists()


def test_job_whose_result_is_not_installed_yet_is_not_pending(study, monkeypatch):
    study.write_sweep([1], 2)
    study.run_sweep(verify=False)
    (log := open_leases(study.output)).read_entries()
    epoch_directory = get_epoch_directory(study.output, log.state.results["seed-1"])
    epoch_directory.mkdir(parents=True, exist_ok=True)
    (study.output / "jobs/seed-1").rename(epoch_directory / RESULT_NAME)
    monkeypatch.setattr(LogStatus, "is_live", lambda status: True)
    job = read_status(study.output)["jobs"]["seed-1"]
    assert (job["state"], job["version"]) == ("publishing", 2)
