from orbitsplit.experiment.store import DirectoryStore
from orbitsplit.experiment.sweep.log.entries import Published
from orbitsplit.experiment.sweep.submission.installer import ResultStager


def test_ended_deletion_ends_no_further_wait(tmp_path):
    """The submitter would otherwise poll without a pause."""
    stager = ResultStager(DirectoryStore(tmp_path), tmp_path / "staging")
    stager.remove_job_files(Published("worker", "job", 1))
    assert stager.wait_for_call(600)
    assert not stager.wait_for_call(600)
    stager.close()
