import pytest
from benchmarks.campaigns.s3_server import MINIO_PATH, list_cloud_variables


def skip_without_bucket_tools():
    pytest.importorskip("obstore")
    if MINIO_PATH is None:
        pytest.skip("conda-forge's minio-server is not installed")


def set_environment(monkeypatch, variables):
    for name in list_cloud_variables():
        monkeypatch.delenv(name)
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
