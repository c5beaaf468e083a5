import shutil
import subprocess

import pytest


@pytest.fixture
def scenario_path(repository_directory):
    return repository_directory / "tests/scenarios/tiny.toml"


@pytest.fixture
def create_certificate(tmp_path):
    """Return a function that writes a self-signed certificate and its key, and returns the paths."""
    if shutil.which("openssl") is None:
        pytest.skip("openssl is not installed")

    def create_files(name):
        certificate, key = tmp_path / f"{name}.pem", tmp_path / f"{name}.key"
        command = f"openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN={name}".split()
        subprocess.run(
            [*command, "-out", certificate, "-keyout", key], check=True, capture_output=True
        )
        return str(certificate), str(key)

    return create_files


@pytest.fixture
def start_cluster(tmp_path):
    pytest.importorskip("distributed")
    from tests.cluster.loopback import Cluster

    clusters = []

    def create_cluster(**options):
        clusters.append(Cluster(tmp_path / "workers", **options))
        return clusters[-1]

    yield create_cluster
    for cluster in clusters:
        cluster.close()


@pytest.fixture
def cluster(start_cluster, version_gate):
    """Its jobs obey `version_gate`, which allows all versions until a test sets a limit."""
    version_gate.allow_versions()
    return start_cluster(environment=version_gate.environment)
