"""Measures how fast a finished job passes through each kind of store, beside the hardware's limit.

Each of `--jobs` copies is uploaded and then staged, by `--processes` processes. The limit of an upload is
one pass that reads and hashes the job, and writes and syncs its unique bytes as one file. That of a
staging writes and syncs all bytes as one file, and hashes them before and after. With `--bucket`, run it
where `AWS_ENDPOINT_URL` and the keys are set.
"""

# ruff: noqa: B023  (each lambda is called within its iteration)
import argparse
import contextlib
import hashlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil

from orbitsplit.backends.remote.tls import TlsSettings
from orbitsplit.backends.remote.wire import Credentials
from orbitsplit.experiment.job.transfer import (
    Epoch,
    TransferPool,
    delete_job_objects,
    format_result_key,
    stage_result,
    upload_result,
)
from orbitsplit.experiment.store import DirectoryStore, Store, open_store, read_manifest
from orbitsplit.experiment.store.http_server import StoreServer


def copy_bytes(source: Path, target: Path, written_byte_count: int, reads_back: bool) -> None:
    with source.open("rb", buffering=0) as reader, target.open("w+b", buffering=0) as writer:
        while content := reader.read(1 << 20):
            hashlib.sha256(content)
            writer.write(content[: max(written_byte_count - writer.tell(), 0)])
        os.fsync(writer.fileno())
        if reads_back:
            os.posix_fadvise(writer.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            writer.seek(0)
            hashlib.file_digest(writer, "sha256")


def copy_tree(source: Path, target: Path) -> None:
    subprocess.run(["cp", "-r", source, target], check=True)
    subprocess.run(["sync", "--file-system", target], check=True)


def measure_cpu_time_s() -> float:
    return sum(sum(child.cpu_times()[:4]) for child in psutil.Process().children(recursive=True))


@contextlib.contextmanager
def open_stores(directory: Path, bucket: str | None, count: int) -> Iterator[dict[str, Store]]:
    (local := DirectoryStore(directory / "store")).create_root()
    certificate, key = str(directory / "certificate"), str(directory / "key")
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=benchmark"]
    subprocess.run([*command, "-out", certificate, "-keyout", key], check=True, capture_output=True)
    tls = TlsSettings(certificate, certificate, key, None, 771, None)
    server = StoreServer(local.directory, "127.0.0.1", Credentials(os.urandom(32), tls), count)
    with contextlib.closing(server):
        buckets = {"bucket": open_store(bucket)} if bucket else {}
        yield {"directory": local, "served": server.client, **buckets}


def run_benchmark(arguments: argparse.Namespace, directory: Path, pool: TransferPool) -> None:
    run, names = arguments.run.resolve(), [str(index) for index in range(arguments.jobs)]
    paths = [path for path in run.rglob("*") if path.is_file()]
    with (whole := directory / "whole").open("wb") as stream:
        stream.writelines(path.read_bytes() for path in paths)
    byte_count = whole.stat().st_size

    def measure_phase(name: str, create_call: Callable[[str], tuple]) -> None:
        started_s, cpu_s = time.monotonic(), measure_cpu_time_s()
        for future in [pool.submit(*create_call(job_name)) for job_name in names]:
            future.result()
        rate = byte_count * len(names) / (time.monotonic() - started_s) / 1e6
        job_cpu_s = (measure_cpu_time_s() - cpu_s) / len(names)
        print(
            json.dumps({"phase": name, "mb_per_s": round(rate), "job_cpu_s": round(job_cpu_s, 2)})
        )

    with open_stores(directory, arguments.bucket, max(arguments.processes // 2, 1)) as stores:
        epochs = {name: Epoch(name, 1, "") for name in (*names, "warm-up")}
        for store in stores.values():  # It starts every process.
            for future in [pool.submit(store.is_empty) for _ in range(4 * arguments.processes)]:
                future.result()
        key = upload_result(stores["directory"], epochs["warm-up"], run)
        files = read_manifest(stores["directory"], key).files.values()
        unique_count = sum(item.byte_count for item in {e for f in files for e in f.extents})
        print(
            json.dumps(
                {"file_count": len(paths), "mb": byte_count / 1e6, "unique_mb": unique_count / 1e6}
            )
        )
        for _ in range(arguments.repeats):
            for phase, options in (
                ("upload", (unique_count, False)),
                ("stage", (byte_count, True)),
            ):
                (target := directory / "target").mkdir()
                measure_phase(
                    f"{phase} limit", lambda name: (copy_bytes, whole, target / name, *options)
                )
                shutil.rmtree(target)
            target.mkdir()
            measure_phase("cp -r and sync", lambda name: (copy_tree, run, target / name))
            shutil.rmtree(target)
            for kind, store in stores.items():
                measure_phase(
                    f"upload {kind}", lambda name: (upload_result, store, epochs[name], run)
                )
                measure_phase(
                    f"stage {kind}",
                    lambda name: (
                        stage_result,
                        store,
                        format_result_key(name, 1),
                        target / name,
                        target / "absent",
                    ),
                )
                shutil.rmtree(target)
                for name in names:
                    delete_job_objects(store, name, 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path, help="a finished job")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--bucket", help="the URL of an empty prefix")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="orbitsplit-transfer-") as directory,
        contextlib.closing(TransferPool(arguments.processes)) as pool,
    ):
        run_benchmark(arguments, Path(directory), pool)


if __name__ == "__main__":
    from transfer_benchmark import (
        main as run_main,
    )  # The pool's processes cannot import `__main__`.

    run_main()
