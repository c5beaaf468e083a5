"""A directory of data reaches each worker in blocks."""

import pytest
from tests.data.array_studies import LARGE_ARRAYS, write_arrays, write_factory_study
from tests.experiment.studies import get_digest, run_study, sweep_study, write_files, write_study

from orbitsplit import InputError
from orbitsplit.experiment.sweep.cluster import data_transfer
from orbitsplit.experiment.sweep.cluster.inputs import InputFile
from orbitsplit.records import file_digests


def create_sender(session_directory, monkeypatch, worker_count=1):
    """Return a sender to a worker in this process, and the list of the blocks that it has sent."""
    session, blocks = type("Session", (), {"directory": session_directory}), []
    monkeypatch.setattr(data_transfer.tasks, "wait_for_session", lambda session_id: session)
    sender = data_transfer.InputSender(
        "session",
        lambda function, *arguments: function(*arguments),
        lambda block: blocks.append(block) or block,
        worker_count,
    )
    return sender, blocks


def write_directory_study(directory):
    write_arrays(directory / "calls", LARGE_ARRAYS)
    return write_study(directory, 'data.path = "calls"\n', {})


@pytest.mark.parametrize("write_data_study", [write_directory_study, write_factory_study])
def test_cluster_gives_the_local_digests(tmp_path, cluster, write_data_study):
    if write_data_study is write_factory_study:
        pytest.importorskip("torch")
    study = write_data_study(tmp_path / "study")
    digest = get_digest(run_study(study))
    write_files(study, {"sweep.toml": 'base = "scenario.toml"\n[grid]\nseed = [1, 2, 3, 4]\n'})
    sweep_study(study, cluster=cluster.address)
    table = (study / "out/results.csv").read_text()
    assert digest in table and table.count("finished") == 4
    options = {"cluster": cluster.address, "process_limit": 4}
    spread = run_study(study, "spread", overrides={"runtime.span_machines": "always"}, **options)
    assert get_digest(spread) == digest


@pytest.mark.parametrize("name", ["calls", "calls/train_images.npy"])
def test_data_is_sent_once_and_checked(tmp_path, monkeypatch, name):
    def send_data(file):
        (path,) = sender.send_files({f"../inputs/{file.digest}": file}, tmp_path).values()
        return path

    monkeypatch.setattr(data_transfer, "MAX_INPUT_BYTE_COUNT", 0)
    monkeypatch.setattr(data_transfer, "MIN_BLOCK_BYTE_COUNT", 10_000)
    sender, blocks = create_sender(tmp_path / "worker", monkeypatch)
    (write_arrays(tmp_path / "calls") / "empty").touch()
    file = InputFile("data.path", tmp_path / name, file_digests.hash_input(tmp_path / name))
    path, block_count = send_data(file), len(blocks)
    assert file_digests.has_digest(tmp_path / path, file.digest) and block_count >= 5
    assert send_data(file) == path and len(blocks) == block_count
    with pytest.raises(InputError, match="has changed since the job's start"):
        send_data(file._replace(digest="0" * 64))
