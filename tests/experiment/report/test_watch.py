"""`orbitsplit watch`, on servers that these tests start on the loopback address."""

import contextlib
import http.client
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from urllib.parse import quote

import pytest

from orbitsplit import read_status
from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.watch.samples import sample_metrics
from orbitsplit.experiment.analysis.watch.server import WatchServer
from orbitsplit.experiment.job.output_directory import lock_directory

COMMAND = [sys.executable, "-m", "orbitsplit"]


@contextlib.contextmanager
def serve_directory(directory):
    with WatchServer(directory) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield server
        finally:
            server.shutdown()


def request_page(server, path, host="localhost", method="GET"):
    with contextlib.closing(http.client.HTTPConnection(*server.server_address)) as connection:
        connection.request(method, path, headers={"Host": host})
        response = connection.getresponse()
        return response.status, response.read().decode()


@pytest.mark.parametrize("options", [[], ["--join"]], ids=str)
def test_page_follows_a_live_sweep(browser, repository_directory, version_gate, tmp_path, options):
    (path := tmp_path / "sweep.toml").write_text(
        f'base = "{repository_directory}/tests/scenarios/tiny.toml"\n[grid]\nseed = [1, 2]\n'
        "[stop]\ntarget_macro_recall = 0.99\n"
    )
    version_gate.allow_versions(2)
    arguments = ["sweep", path, "--output", tmp_path / "sweep", "--processes=1", *options]
    with contextlib.ExitStack() as stack:

        def start_command(arguments, **options):
            process = stack.enter_context(
                subprocess.Popen([*COMMAND, *arguments], text=True, **options)
            )
            stack.callback(process.kill)
            return process

        sweep = start_command(arguments, env=version_gate.environment)
        while not (tmp_path / "sweep/sweep.json").exists():
            assert sweep.poll() is None
            time.sleep(0.05)
        watch = start_command(["watch", tmp_path / "sweep"], stdout=subprocess.PIPE)
        url = re.search(r"http://127\.0\.0\.1:\d+/", watch.stdout.readline())[0]
        browser.open_page(url)
        browser.evaluate("window.isFirstLoad = true")
        browser.wait_until("document.querySelector('polyline')?.points.length >= 2")
        browser.wait_until(
            "/running.*waiting for (a first contribution|the round)/s.test(document.querySelector('tbody').textContent)"
        )
        assert "Target 0.99" in browser.list_texts(".legend")[0]
        for _ in range(2):
            browser.click_element("#jobs th button")
        version_gate.allow_versions()
        assert sweep.wait() == 3
        browser.wait_until("document.querySelector('dd').textContent === 'finished'")
        assert browser.evaluate(
            "[...document.querySelectorAll('polyline')].map(line => line.points.length)"
        ) == [5, 5]
        assert browser.list_texts("#jobs td:nth-child(2)") == ["target not reached"] * 2
        names = browser.list_texts("#jobs a")
        assert names == sorted(names, reverse=True)
        assert browser.evaluate("window.isFirstLoad")
        browser.follow_link("#jobs a")
        assert browser.evaluate("document.title") == f"Job {names[0]} · orbitsplit"
        browser.wait_until("document.querySelector('#recall_by_region polyline')")
        assert all(item.startswith((url, "data:")) for item in browser.urls)
        watch.send_signal(signal.SIGINT)
        assert watch.wait() == 0
        browser.wait_until(
            "document.querySelector('#failure')?.textContent.includes('does not answer')"
        )


def test_user_text_stays_text(browser, finished_sweep, user_names):
    with serve_directory(finished_sweep.path) as server:
        browser.open_page(server.url)
        assert user_names["variants"][0] in browser.list_texts(".legend")[0]
        browser.open_page(f"{server.url}jobs/{quote(finished_sweep.jobs[0].name)}")
        browser.wait_until("document.querySelector('#recall_by_region')")
        assert user_names["regions"][0] in browser.list_texts("#recall_by_region .legend")[0]
        assert len(browser.list_texts("script")) == 1


def test_server_answers_only_for_its_own_host_and_pages(finished_sweep):
    job = quote(finished_sweep.jobs[0].name)
    before = {path: path.stat().st_mtime_ns for path in finished_sweep.path.rglob("*")}
    with serve_directory(finished_sweep.path) as server:
        assert server.server_address[0] == "127.0.0.1"
        for host in ("localhost:9000", f"127.0.0.1:{server.server_address[1]}", "[::1]:1"):
            assert request_page(server, f"/jobs/{job}", host)[0] == 200
        for host in ("example.org", "localhost.example.org", "127.0.0.1.example.org:80", ""):
            assert request_page(server, "/", host)[0] == 403
        for path in (
            "/sweep.json",
            "/report.html",
            "/jobs/..",
            "/jobs/%2e%2e%2f",
            f"/jobs/{job}/run.json",
            "/jobs/%00",
        ):
            assert request_page(server, path)[0] == 404
        assert request_page(server, "/", method="POST")[0] == 501
        with pytest.raises(InputError, match="Address already in use"):
            WatchServer(finished_sweep.path, server.server_address[1])
    assert before == {path: path.stat().st_mtime_ns for path in finished_sweep.path.rglob("*")}


def test_page_says_what_a_pending_job_waits_for(finished_sweep, tmp_path):
    directory = shutil.copytree(finished_sweep.path, tmp_path / "sweep")
    shutil.rmtree(directory / "jobs" / (name := finished_sweep.jobs[0].name))
    with serve_directory(directory) as server:
        for path in ("/", f"/jobs/{quote(name)}"):
            assert "aiting for a command; none is running" in request_page(server, path)[1]


def test_interrupted_job_of_a_repeated_sweep_is_pending(finished_sweep, tmp_path):
    directory = shutil.copytree(finished_sweep.path, tmp_path / "sweep")
    (directory / "jobs" / finished_sweep.jobs[0].name / "summary.json").unlink()
    with serve_directory(directory) as server:
        assert "repeat the command" in request_page(server, "/")[1]
        with lock_directory(directory):
            page = request_page(server, "/")[1]
    assert "repeat the command" not in page
    assert "waiting for the sweep" in page


def test_job_is_not_finished_while_it_is_extended(copy_job):
    ((directory := copy_job("unreachable")) / "summary.json").unlink()
    with lock_directory(directory):
        assert read_status(directory)["state"] == "running"


def test_single_run_is_served_until_it_is_damaged(copy_job, tmp_path):
    with serve_directory(directory := copy_job("unreachable")) as server:
        status, page = request_page(server, "/")
        assert (status, "Reason: max_versions" in page, "<polyline" in page) == (200, True, True)
        (directory / "summary.json").write_text("[")
        status, page = request_page(server, "/")
        assert (status, "summary.json" in page) == (503, True)
    with pytest.raises(InputError, match="is not a directory"):
        WatchServer(tmp_path / "absent")


@pytest.mark.parametrize("row_count", [0, 1, 300, 10_000])
def test_sample_of_the_metrics_is_bounded_and_ends_at_the_final_version(tmp_path, row_count):
    rows = [f"{index},{index * 480.0},{index / 10_000},0\r\n" for index in range(row_count)]
    text = "version,time_s,macro_recall,is_drain\r\n" + "".join(rows) + "9,9,9,1\r\n" + "77,7,0.7,0"
    (tmp_path / "metrics.csv").write_bytes(text.encode())
    versions = [row["version"] for row in sample_metrics(tmp_path)]
    assert versions == sorted(set(versions))
    assert versions[:1] + versions[-1:] == [0, row_count - 1] * bool(row_count)
    assert min(row_count, 250) <= len(versions) <= 560
