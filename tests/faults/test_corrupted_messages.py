"""A payload or a version that is damaged between two nodes is never merged or adopted."""

import os
import subprocess
import sys

import pytest

from orbitsplit.records.run import Run

# Every process of the job imports this. It flips one bit of the bulk of some messages.
CORRUPTING_MODULE = """
import os
from pathlib import Path

from orbitsplit.protocol import messages
from orbitsplit.protocol.context import NodeContext
from orbitsplit.records.shared_blobs import create_blob

send_message = NodeContext.send


def flip_bit(data):
    if len(data) < 256:
        return data
    Path(__file__).with_name("corrupted").touch()
    changed = bytearray(data)
    changed[len(changed) // 8 * 7] ^= 1
    return create_blob(changed)


def send_corrupted_message(context, destination, message, kind="control"):
    if type(message).__name__ == os.environ["CORRUPTED_TYPE"] and 400e6 < context.now_us < 900e6:
        message = messages.map_bulk(message, flip_bit)
    send_message(context, destination, message, kind)


NodeContext.send = send_corrupted_message
"""
FAST_LINKS = [
    f"--set=links.{name}_kbit_s=1e6"
    for name in (
        "relay_uplink",
        "relay_downlink",
        "satellite_uplink",
        "satellite_downlink",
        "crosslink",
    )
]
MODEL_OPTIONS = {
    "small": [],
    "shared": ["--set=model.hidden_units=[4000]", "--set=strategy.optimizer=fedavg"],
}


def run_corrupted_job(repository_directory, directory, model, message_type, *options):
    (directory / "sitecustomize.py").write_text(CORRUPTING_MODULE)
    run = Run(directory / "run")
    command = [sys.executable, "-m", "orbitsplit", "run", "--no-report", "--processes=8"]
    command += [repository_directory / "tests" / "scenarios" / "tiny.toml", "--output", run.path]
    process = subprocess.run(
        [*command, *FAST_LINKS, *MODEL_OPTIONS[model], *options],
        env=os.environ | {"PYTHONPATH": str(directory), "CORRUPTED_TYPE": message_type},
        capture_output=True,
        text=True,
    )
    assert (directory / "corrupted").exists()
    assert (run.info["version_byte_count"] >= 1 << 20) == (model == "shared")
    return process.returncode, process.stdout + process.stderr


@pytest.mark.parametrize("model", MODEL_OPTIONS)
def test_corrupted_payload_is_uploaded_again(repository_directory, tmp_path, model):
    """The verdict recomputes each version from the checksums that the relays logged."""
    status, output = run_corrupted_job(repository_directory, tmp_path, model, "UploadPart")
    assert status == 0, output
    assert "no violation" in output


@pytest.mark.parametrize("model", MODEL_OPTIONS)
def test_corrupted_version_fails_the_job(repository_directory, tmp_path, model):
    status, output = run_corrupted_job(
        repository_directory, tmp_path, model, "VersionPart", "--no-verify"
    )
    assert status == 1, output
    assert "differs from its digest" in output
