"""The copies of running jobs' metrics in a command's directory."""

import shutil

from orbitsplit.experiment.joining.progress import ProgressCopier


def test_copy_follows_appends_and_replacements_until_the_job_or_the_command_ends(tmp_path):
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
    shutil.rmtree(command_directory)
    assert copy_metrics() is None
    assert not command_directory.exists()
