"""Serves the live pages on the loopback address. It serves no file."""

import contextlib
import os
import re
import socketserver
import threading
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Any
from urllib.parse import unquote

from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.report.page import render_page
from orbitsplit.experiment.analysis.watch.pages import build_live_page
from orbitsplit.experiment.sweep.status import read_status
from orbitsplit.records.layout import JOB_DIRECTORY

ADDRESS = "127.0.0.1"
# Another site's page could reach this port under its own name, by DNS rebinding. An SSH tunnel can have any port.
_HOST = re.compile(r"(127\.0\.0\.1|localhost|\[::1\])(:[0-9]{1,5})?", re.IGNORECASE)
_PATH = re.compile(rf"/(?:{JOB_DIRECTORY}/([^/?]+))?(?:\?.*)?")
_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "frame-ancestors 'none'",  # The page has its own policy for the rest.
    "Cross-Origin-Resource-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
}


class WatchServer(socketserver.ThreadingTCPServer):
    """Unlike `http.server.HTTPServer`, it looks up no host name."""

    allow_reuse_address = daemon_threads = True

    def __init__(self, path: str | os.PathLike[str], port: int = 0) -> None:
        """Raise InputError unless `path` is a run or a sweep. The system chooses a `port` of 0."""
        self.directory = Path(os.path.abspath(path))
        self.page_lock = threading.Lock()  # The readers of a directory are not made for threads.
        read_status(self.directory)
        try:
            super().__init__((ADDRESS, port), _Handler)
        except OSError as error:
            raise InputError(
                f"--port {port}: cannot listen on {ADDRESS}: {error.strerror}"
            ) from error
        self.url = f"http://{ADDRESS}:{self.server_address[1]}/"


class _Handler(BaseHTTPRequestHandler):
    server: WatchServer
    timeout = 30

    def do_GET(self) -> None:
        status, content = self._create_response()
        with contextlib.suppress(ConnectionError):  # The reader has closed the page.
            self.send_response(status)
            kind = "html" if status == HTTPStatus.OK else "plain"
            headers = {
                "Content-Type": f"text/{kind}; charset=utf-8",
                "Content-Length": str(len(content)),
            }
            for name, value in (_HEADERS | headers).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

    def log_message(self, format: str, *arguments: Any) -> None:
        """A line for each refresh would fill the terminal."""

    def _create_response(self) -> tuple[HTTPStatus, bytes]:
        hosts = self.headers.get_all("Host", [])
        if len(hosts) != 1 or not _HOST.fullmatch(hosts[0]):
            return HTTPStatus.FORBIDDEN, f"The Host header must be {ADDRESS} or localhost.".encode()
        if match := _PATH.fullmatch(self.path):
            try:
                with self.server.page_lock:
                    page = build_live_page(self.server.directory, match[1] and unquote(match[1]))
            except (InputError, OSError) as error:
                return HTTPStatus.SERVICE_UNAVAILABLE, str(error).encode(errors="replace")
            if page:
                return HTTPStatus.OK, render_page(page)
        return HTTPStatus.NOT_FOUND, b"There is no such page."
