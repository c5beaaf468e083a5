"""No other user or connection can change or delay a cluster's job."""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import pytest

pytest.importorskip("distributed")

from tests.cluster.loopback import WAIT_TIMEOUT_S

from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.tls import TlsSettings
from orbitsplit.errors import JobError
from orbitsplit.experiment.sweep.cluster import tasks

OTHER_USER_ID = 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.mark.parametrize("uses_tls", [False, True])
def test_idle_connections_stay_open_while_the_root_is_admitted(create_certificate, uses_tls):
    certificate, key = create_certificate("cluster")
    tls = TlsSettings(certificate, certificate, key, None, 771, None) if uses_tls else None
    credentials = wire.Credentials(b"secret", tls)
    with wire.create_listener("127.0.0.1") as listener, ThreadPoolExecutor(1) as pool:
        idle = socket.create_connection(listener.getsockname())
        roots = wire.iterate_roots(listener, credentials)
        accepted = pool.submit(next, roots)
        root = wire.connect_listener(*listener.getsockname(), credentials, WAIT_TIMEOUT_S).stream
        accepted.result(WAIT_TIMEOUT_S)[1].stream.sendall(b"x")
        assert root.recv(1) == b"x"
        idle.setblocking(False)
        with pytest.raises(BlockingIOError):
            idle.recv(1)
        roots.close()


@pytest.fixture
def parent_directory(tmp_path, monkeypatch):
    directory = tmp_path / "dask-scratch-space"
    directory.mkdir()
    worker = Mock(local_directory=str(directory / "worker"))
    monkeypatch.setattr(tasks.distributed, "get_worker", lambda: worker)
    return directory


def create_foreign_directory(path):
    path.mkdir()
    os.chown(path, OTHER_USER_ID, OTHER_USER_ID)


def create_writable_directory(path):
    path.mkdir()
    path.chmod(0o777)


def create_link(path):
    path.with_suffix(".target").mkdir(0o700)
    path.symlink_to(path.with_suffix(".target"))


UNSAFE_CREATORS = [
    pytest.param(create_foreign_directory, marks=needs_root),
    create_writable_directory,
    create_link,
    Path.touch,
]


@pytest.mark.parametrize("create_entry", UNSAFE_CREATORS)
def test_worker_avoids_a_scratch_directory_that_is_not_private(parent_directory, create_entry):
    create_entry(parent_directory / "orbitsplit")
    directory = tasks.get_scratch_directory()
    assert directory == parent_directory / f"orbitsplit-{os.geteuid()}"
    assert directory.stat().st_mode & 0o777 == 0o700
    (parent_directory / "orbitsplit").rename(parent_directory / "moved")
    assert tasks.get_scratch_directory() == directory  # It may hold a job's disks.


@pytest.mark.parametrize("create_entry", UNSAFE_CREATORS)
def test_worker_without_a_private_directory_names_it(parent_directory, create_entry):
    for name in ("orbitsplit", f"orbitsplit-{os.geteuid()}"):
        create_entry(parent_directory / name)
    with pytest.raises(JobError, match=f"{parent_directory}.*--local-directory"):
        tasks.prepare_worker([])


@pytest.mark.parametrize("create_entry", UNSAFE_CREATORS[:2])
def test_worker_refuses_a_parent_whose_entries_a_stranger_can_replace(
    parent_directory, create_entry
):
    parent_directory.rmdir()
    create_entry(parent_directory)
    with pytest.raises(JobError, match=f"{parent_directory}.*--local-directory"):
        tasks.prepare_worker([])


@needs_root
def test_worker_in_a_user_namespace_accepts_an_ancestor_of_an_unmapped_user(tmp_path):
    prefix = ["unshare", "--user", "--map-user=1000", "--map-group=1000"]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode:
        pytest.skip("unshare cannot create a user namespace here")
    (tmp_path / "mounted/own").mkdir(parents=True)
    os.chown(tmp_path / "mounted", 4321, 4321)
    code = f"""
from pathlib import Path
from orbitsplit.experiment.sweep.cluster.scratch import prepare_scratch_directory
prepare_scratch_directory(Path({str(tmp_path / "mounted/own")!r}))
"""
    subprocess.run([*prefix, sys.executable, "-c", code], check=True)
    assert (tmp_path / "mounted/own/orbitsplit").is_dir()


def test_job_runs_if_the_scheduler_blocks_run_function(start_cluster, scenario_path, tmp_path):
    setting = {"DASK_DISTRIBUTED__SCHEDULER__BLOCKED_HANDLERS": "['run_function']"}
    arguments = ("run", scenario_path, "--output", tmp_path / "run", "--processes=1")
    launcher = start_cluster(environment=setting).start_command(*arguments, span_machines="auto")
    assert launcher.wait(WAIT_TIMEOUT_S) == 0


@needs_root
def test_worker_refuses_a_directory_below_one_of_another_user(parent_directory):
    os.chown(parent_directory.parent, OTHER_USER_ID, OTHER_USER_ID)
    with pytest.raises(JobError, match=f"{parent_directory.parent} belongs to user"):
        tasks.prepare_worker([])


def test_worker_closes_its_own_readable_directory(parent_directory):
    (parent_directory / "orbitsplit").mkdir(mode=0o755)
    assert tasks.get_scratch_directory().stat().st_mode & 0o777 == 0o700


CHECK_LISTENERS = """
import socket, psutil
addresses = [entry.laddr for entry in psutil.net_connections("tcp") if entry.status == "LISTEN"]
assert {address.ip for address in addresses} <= {"127.0.0.1", "127.0.0.2"}, addresses
assert sum(address.ip == "127.0.0.2" for address in addresses) >= 2, addresses
for address in addresses:
    for path in (b"/health", b"/json/identity.json", b"/metrics"):
        with socket.create_connection(address) as stream:
            stream.sendall(b"GET %b HTTP/1.0\\r\\n\\r\\n" % path)
            try:
                reply = stream.recv(12)
            except ConnectionError:
                reply = b""
        is_local = address.ip == "127.0.0.1"
        assert not reply.startswith(b"HTTP") or (is_local and reply.endswith(b"404")), (address, path)
"""


@needs_root
@pytest.mark.skipif(
    not all(map(shutil.which, ("unshare", "ip", "openssl"))), reason="needs unshare, ip and openssl"
)
def test_documented_commands_serve_only_tls(repository_directory, scenario_path, tmp_path):
    if subprocess.run(["unshare", "--net", "true"], check=False).returncode:
        pytest.skip("needs a network namespace")
    page = (repository_directory / "docs/cluster.md").read_text()
    blocks = re.findall(r"```sh\n(.*?)```", page.partition("### Slurm")[0], re.DOTALL)
    script = "".join(blocks).replace("\\\n", "").replace("/scratch/dask", str(tmp_path / "scratch"))
    script = re.sub(r"(?m)^(pip|scp|ssh) .*$", "", re.sub("HEAD_IP|OWN_IP", "127.0.0.2", script))
    script = re.sub(r"(?m)^(dask scheduler [^#\n]*|done).*$", r"\1 &", script)
    assert "--cluster tls://" in script
    (tmp_path / "check.py").write_text(CHECK_LISTENERS)
    (tmp_path / "sweep.toml").write_text(f'base = "{scenario_path}"\n[grid]\nseed = [1]\n')
    search_path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    script = f"ip link set lo up\n{script}\npython check.py\n"
    process = subprocess.Popen(
        [
            "unshare",
            "--net",
            "--pid",
            "--fork",
            "--mount-proc",
            "--kill-child",
            "sh",
            "-ec",
            script,
        ],
        cwd=tmp_path,
        env=os.environ | {"HOME": str(tmp_path), "PATH": search_path},
    )
    try:
        assert process.wait(WAIT_TIMEOUT_S) == 0
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.send_signal(signal.SIGKILL)
    assert (tmp_path / "runs/week/jobs/seed-1/summary.json").exists()
