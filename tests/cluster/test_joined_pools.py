"""A joined command without a job computes the others' rounds, behind the same authentication."""

import contextlib
import os
import signal
import socket
import stat
import subprocess
import sys

import msgspec
import pytest

pytest.importorskip("distributed")

from tests.cluster.loopback import WAIT_TIMEOUT_S, kill_tree, wait_for_version, wait_until
from tests.cluster.test_idle_workers import write_sweep
from tests.cluster.test_pools import assert_same_records, count_remote_rounds, run_locally

from orbitsplit import InputError, load_run, run_sweep
from orbitsplit.backends.remote import wire
from orbitsplit.backends.transport import receive_exactly
from orbitsplit.experiment.sweep.pooling import access
from orbitsplit.experiment.sweep.pooling.executor import PoolState
from orbitsplit.records.layout import CHECKPOINT_REQUEST_FILE, STATUS_FILE

# A job has eight cores once the file exists.
SPARE_CORES = """
if "orbitsplit.experiment.fork_server" in sys.orig_argv:
    from orbitsplit.backends.speculation import control

    control.count_core_share = lambda: 8 * Path({path!r}).exists()
"""


@pytest.fixture
def start_command(tmp_path, version_gate):
    processes = []

    def start_process(study, environment):
        """Return the process and its own temporary directory."""
        (directory := tmp_path / f"machine-{len(processes)}").mkdir()
        options = ["--output=out", "--join", "--host=127.0.0.1", "--processes=16", "--no-report"]
        environment = os.environ | version_gate.environment | environment
        command = [sys.executable, "-m", "orbitsplit", "sweep", "sweep.toml", *options]
        processes.append(
            subprocess.Popen(
                command,
                cwd=study,
                env=environment | {"TMPDIR": str(directory)},
                start_new_session=True,
            )
        )
        return processes[-1], directory

    yield start_process
    for process in processes:
        if process.poll() is None:
            kill_tree(process.pid)
        process.wait()


def find_local_job(directory):
    return next(directory.glob("orbitsplit-jobs-*/jobs/long"), None)


def read_round_counts(directory):
    """Return those of the job with the most machines."""
    paths = directory.glob("orbitsplit-jobs-*/*/pools-*.report")
    counts = [msgspec.json.decode(path.read_bytes())["round_counts"] for path in paths]
    return max(counts, key=len, default={})


def has_connected_pool(directory):
    return len(read_round_counts(directory)) > 1


def find_pool_address(study):
    for path in study.glob("out/.*/private/pools/*/[0-9]*"):
        with contextlib.suppress(FileNotFoundError):  # Its writer has replaced it.
            assert stat.S_IMODE(path.stat().st_mode) == 0o600
            for address in msgspec.msgpack.decode(path.read_bytes(), type=PoolState).pools.values():
                return address
    return None


@pytest.mark.parametrize("uses_tls", [False, True], ids=["plain", "tls"])
def test_idle_command_computes_rounds_until_it_is_killed(
    start_command, create_certificate, scenario_path, version_gate, tmp_path, uses_tls
):
    certificate, key = create_certificate("cluster")
    paths = {"CA_FILE": certificate, "WORKER__CERT": certificate, "WORKER__KEY": key}
    environment = {f"DASK_DISTRIBUTED__COMM__TLS__{name}": path for name, path in paths.items()}
    study = write_sweep(tmp_path / "study", scenario_path)
    version_gate.allow_versions(2)
    owner, directory = start_command(study, environment if uses_tls else {})
    wait_for_version(job_directory := wait_until(lambda: find_local_job(directory)), 2)
    wait_until(lambda: (study / "out/jobs/short/summary.json").exists())
    helper, _ = start_command(study, environment if uses_tls else {})
    address = wait_until(lambda: find_pool_address(study))
    with socket.create_connection(address, WAIT_TIMEOUT_S) as stream:
        if not uses_tls:
            stream.sendall(bytes(wire.TOKEN_BYTES))
            receive_exactly(stream, 2 * wire.TOKEN_BYTES)
        stream.sendall(bytes(wire.TOKEN_BYTES))  # neither the HMAC nor a TLS record
        with pytest.raises(OSError):
            receive_exactly(stream, wire.TOKEN_BYTES)

    wait_until(lambda: has_connected_pool(directory))
    version_gate.allow_versions(15)
    wait_for_version(job_directory, 6)
    kill_tree(helper.pid, signal.SIGKILL)
    version_gate.allow_versions()
    expected = run_locally(study / "job.toml", tmp_path / "local", [])
    assert owner.wait(WAIT_TIMEOUT_S) == 0
    assert_same_records(study / "out/jobs/long", expected)
    assert sum(count_remote_rounds(load_run(study / "out/jobs/long").summary)) > 0


def test_job_trains_ahead_on_standing_hosts_once_it_has_spare_cores(
    start_command, scenario_path, version_gate, tmp_path
):
    study = write_sweep(tmp_path / "study", scenario_path)
    with version_gate.limit_path.with_name("sitecustomize.py").open("a") as stream:
        stream.write(SPARE_CORES.format(path=str(tmp_path / "spare")))
    version_gate.allow_versions(2)
    owner, directory = start_command(study, {})
    wait_for_version(job_directory := wait_until(lambda: find_local_job(directory)), 2)
    wait_until(lambda: (study / "out/jobs/short/summary.json").exists())
    start_command(study, {})
    wait_until(lambda: has_connected_pool(directory))
    (tmp_path / "spare").touch()
    (job_directory / CHECKPOINT_REQUEST_FILE).touch()  # The dry run begins there.
    for _ in range(2):  # The job reads that file after it has written its status.
        (job_directory / STATUS_FILE).unlink()
        wait_until((job_directory / STATUS_FILE).exists)
    version_gate.allow_versions(4)
    relay_count = load_run(job_directory).node_table.relay_count
    # The job itself has requested rounds on five versions, and one version's may be repeated.
    wait_until(lambda: sum(read_round_counts(directory).values()) > 6 * relay_count)
    version_gate.allow_versions()
    expected = run_locally(study / "job.toml", tmp_path / "local", [])
    assert owner.wait(WAIT_TIMEOUT_S) == 0
    assert_same_records(study / "out/jobs/long", expected)
    assert load_run(study / "out/jobs/long").summary["speculated_round_count"] > 0


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"host": "127.0.0.1"}, "needs --join"),
        ({"host": "0.0.0.0", "join": True}, "no address of this machine"),
        ({"host": "192.0.2.1", "join": True}, "no address of this machine"),
    ],
)
def test_invalid_host_is_refused(scenario_path, tmp_path, options, message):
    study = write_sweep(tmp_path / "study", scenario_path)
    with pytest.raises(InputError, match=message):
        run_sweep(study / "sweep.toml", study / "out", **options)
    assert not (study / "out").exists()


def test_encryption_without_a_certificate_is_refused():
    import dask.config

    with (
        dask.config.set({"distributed.comm.require-encryption": True}),
        pytest.raises(InputError, match="asks for TLS"),
    ):
        access.read_configured_tls()


def test_command_listens_on_another_address_only_if_it_is_given(monkeypatch):
    monkeypatch.setattr(access, "_resolve_own_address", lambda host: "192.0.2.1")
    assert access.choose_listener_address(None) == "127.0.0.1"
    assert access.choose_listener_address("node") == "192.0.2.1"


@pytest.mark.parametrize(
    ("addresses", "expected"),
    [(["192.0.2.1"], "192.0.2.1"), (["192.0.2.1", "192.0.2.2"], "127.0.0.1")],
)
def test_host_name_with_a_loopback_address(monkeypatch, caplog, addresses, expected):
    bind = socket.socket.bind
    monkeypatch.setattr(socket.socket, "bind", lambda stream, _: bind(stream, ("127.0.0.1", 0)))
    monkeypatch.setattr(access, "_list_network_addresses", lambda: addresses)
    assert access.choose_listener_address("localhost") == "127.0.0.1" and not caplog.text
    assert access.choose_listener_address("node") == expected
    assert ("192.0.2.1, 192.0.2.2" in caplog.text) == (len(addresses) > 1)
