"""A slow job, a restarted scheduler, a full worker or a partition does not end or stall a command."""

import contextlib
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

pytest.importorskip("distributed")

import distributed
from tests.cli.test_slow_jobs import MODEL
from tests.cluster.loopback import (
    WAIT_TIMEOUT_S,
    patch_environment,
    read_json,
    wait_until,
)

from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.tls import TlsSettings
from orbitsplit.experiment.sweep.cluster.connection import SchedulerConnection

FULL_DISK = """
import os
os.statvfs = lambda path, read=os.statvfs: os.statvfs_result((*read(path)[:3], 0, 0, *read(path)[5:]))
"""
# No host of this worker reaches another machine's, and nor does its agent. Only that agent has a
# short timeout, so that load fences no other machine.
PARTITION = """
import errno, os, socket, sys
from orbitsplit.backends.remote import reachability

if "orbitsplit.backends.remote.agent" in sys.orig_argv:
    silent = socket.create_server(("127.0.0.1", 0), backlog=0)
    blocker = socket.create_connection(silent.getsockname())  # It fills the backlog.
    connect_ex, address = socket.socket.connect_ex, silent.getsockname()
    socket.socket.connect_ex = lambda self, target: connect_ex(
        self, address if self.family == socket.AF_INET else target
    )
    os.register_at_fork(after_in_child=lambda: (silent.detach(), blocker.detach()))
    create_reachability = reachability.Reachability
    reachability.Reachability = lambda timeout_s: create_reachability(timeout_s / 15)
"""


def start_sweep(cluster, scenario_path, directory, settings):
    (directory / "sweep.toml").write_text(f'base = "{scenario_path}"\n{settings}')
    arguments = ["sweep", directory / "sweep.toml", "--output", directory / "sweep"]
    return cluster.start_command(*arguments, "--processes=1")


def test_job_with_a_slow_factory_gets_the_long_timeout(cluster, scenario_path, tmp_path):
    (tmp_path / "model.py").write_text(MODEL)
    settings = 'model.factory = "model.py:create"\nmodel.arguments.load_s = 2.0\n'
    settings += "runtime.hang_timeout_s = 1\nstop.max_versions = 1\ngrid.seed = [1, 2]\n"
    assert start_sweep(cluster, scenario_path, tmp_path, settings).wait(WAIT_TIMEOUT_S) == 0


def test_jobs_leave_a_worker_with_a_full_disk(start_cluster, scenario_path, tmp_path):
    cluster = start_cluster(first_environment=patch_environment(tmp_path / "patch", FULL_DISK))
    launcher = start_sweep(cluster, scenario_path, tmp_path, "grid.seed = [1, 2, 3, 4]\n")
    assert launcher.wait(WAIT_TIMEOUT_S) == 0


def test_lost_subscriptions_are_renewed(cluster):
    """A Dask client that reconnects has none."""
    events = []

    def publish_event():
        with contextlib.suppress(OSError):
            connection.list_workers()
        publisher.log_event("topic", "text")
        return events

    with contextlib.closing(SchedulerConnection(cluster.address)) as connection:
        connection.subscribe_topic("topic", events.append)
        cluster.kill_scheduler()
        cluster.restart_scheduler()
        with distributed.Client(cluster.address, set_as_default=False) as publisher:
            assert wait_until(publish_event)[0][1] == "text"


def test_spread_job_fences_a_machine_that_cannot_reach_the_others(
    start_cluster, scenario_path, tmp_path
):
    cluster = start_cluster(first_environment=patch_environment(tmp_path / "patch", PARTITION))
    arguments = ["run", scenario_path, "--output", tmp_path / "run", "--processes=6"]
    launcher = cluster.start_command(*arguments, placement="spread")
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    assert read_json(tmp_path / "run/summary.json")["lost_machine_count"] == 1


def test_silence_may_last_until_the_retransmission_after_a_partition():
    """TCP doubles its interval, so after a partition of 57 s it retransmits at about 105 s."""
    from orbitsplit.backends.remote.agent_pool import compute_fence_timeout_s

    for timeout_s in (1, 20, 60):
        times_s = (0.2 * (2**count - 1) for count in range(20))
        assert next(t for t in times_s if t >= timeout_s) < compute_fence_timeout_s(timeout_s)


def test_intermediate_authority_is_trusted(create_certificate, tmp_path):
    create_certificate("root")
    for name, issuer, is_authority in (("cluster", "root", "TRUE"), ("node", "cluster", "FALSE")):
        (tmp_path / "extensions").write_text(f"basicConstraints=critical,CA:{is_authority}")
        subprocess.run(
            f"openssl req -newkey rsa:2048 -nodes -keyout {name}.key -subj /CN={name} | openssl x509 "
            f"-req -CA {issuer}.pem -CAkey {issuer}.key -set_serial 1 -extfile extensions -out {name}.pem",
            shell=True,
            check=True,
            cwd=tmp_path,
        )
    check_connection([str(tmp_path / name) for name in ("cluster.pem", "node.pem", "node.key")])


def test_authority_may_be_a_trusted_certificate_block(create_certificate, tmp_path):
    certificate, key = create_certificate("cluster")
    options = ["-addtrust", "serverAuth", "-addtrust", "clientAuth", "-trustout"]
    authority = tmp_path / "authority.pem"
    subprocess.run(["openssl", "x509", "-in", certificate, *options, "-out", authority], check=True)
    assert "BEGIN TRUSTED CERTIFICATE" in authority.read_text()
    check_connection([str(authority), certificate, key])


def test_settings_may_be_pem_text(create_certificate):
    certificate, key = (Path(path).read_text() for path in create_certificate("cluster"))
    check_connection([certificate, certificate, key])


def check_connection(paths):
    credentials = wire.Credentials(
        b"secret", TlsSettings(*paths, None, ssl.TLSVersion.TLSv1_2, None)
    )
    with wire.create_listener("127.0.0.1") as listener, ThreadPoolExecutor(1) as pool:
        accepted = pool.submit(wire.accept_root, listener, credentials)
        try:
            root = wire.connect_listener(*listener.getsockname(), credentials, WAIT_TIMEOUT_S)
        except OSError:
            listener.shutdown(socket.SHUT_RDWR)
            raise
        root.send(7)
        assert accepted.result(WAIT_TIMEOUT_S).receive(int) == 7
