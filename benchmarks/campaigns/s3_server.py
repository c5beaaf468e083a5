"""A real S3 server on the loopback interface, with made-up keys, and a proxy that injects faults."""

import contextlib
import http.client
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

ACCESS_KEY, SECRET_KEY = "made-up-access-key", "made-up-secret-key"
# `.ci/run` installs it in the virtual environment.
MINIO_PATH = shutil.which("minio") or shutil.which("minio", path=f"{sys.prefix}/minio/bin")


def has_only_loopback():
    return [name for _, name in socket.if_nameindex()] == ["lo"]


class S3Server:
    def __init__(self, directory):
        assert has_only_loopback()
        self.directory = directory
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.port = listener.getsockname()[1]
        settings = {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY}
        settings |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(directory)}
        (directory / "data/bucket").mkdir(parents=True)
        command = [MINIO_PATH, "server", "--quiet", "--address", f"127.0.0.1:{self.port}", "data"]
        self.process = subprocess.Popen(command, cwd=directory, env=os.environ | settings)
        while not self.is_ready():
            assert self.process.poll() is None
            time.sleep(0.05)

    def is_ready(self):
        connection = http.client.HTTPConnection("127.0.0.1", self.port)
        with contextlib.suppress(OSError), contextlib.closing(connection):
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        return False

    def create_url(self):
        return f"s3://bucket/{uuid.uuid4().hex}"

    def get_directory(self, url):
        return self.directory / "data" / url.removeprefix("s3://")

    def close(self):
        self.process.kill()
        self.process.wait()


def create_environment(port):
    """A client that wrongly asked for instance credentials would ask that port too."""
    endpoint = f"http://127.0.0.1:{port}"
    return {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_METADATA_ENDPOINT": endpoint,
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
    }


def list_cloud_variables():
    """Return those that could send a client to another address, or give it real credentials."""
    prefixes = ("AWS_", "GOOGLE_", "AZURE_")
    return [
        name for name in os.environ if name.startswith(prefixes) or name.lower().endswith("_proxy")
    ]


def format_error(status, code):
    """Like S3, it repeats a credential."""
    return status, {}, f"<Error><Code>{code}</Code><Token-0>{SECRET_KEY}</Token-0></Error>".encode()


class FaultProxy(ThreadingHTTPServer):
    """`answer_request(handler, forward)` returns a status, headers and a body, or None for no reply."""

    request_queue_size, block_on_close = 256, False

    def __init__(self, server_port):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.port, self.target_port, self.requests = self.server_address[1], server_port, []
        self.answer_request = lambda handler, forward: forward()
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()

    def handle_error(self, request, client_address):
        if not isinstance(sys.exception(), ConnectionError):  # The client was killed, or gave up.
            super().handle_error(request, client_address)

    def close(self):
        self.shutdown()
        self.server_close()


class ProxyHandler(BaseHTTPRequestHandler):
    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if len(body) < int(self.headers.get("Content-Length", 0)):
            return
        self.server.requests.append((self.command, self.path))

        def forward_request():
            connection = http.client.HTTPConnection("127.0.0.1", self.server.target_port)
            with contextlib.closing(connection):
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                return response.status, dict(response.headers), response.read()

        if reply := self.server.answer_request(self, forward_request):
            status, headers, content = reply
            self.send_response_only(status)
            headers = {"Content-Length": len(content)} | headers | {"Connection": "close"}
            for name, value in headers.items():
                if name != "Transfer-Encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = handle_request  # noqa: N815
