"""Mutual TLS between a job's processes, with the certificates of Dask's configuration."""

import errno
import functools
import os
import socket
import ssl
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec

MAX_WRITE_BYTES = 1 << 18


class TlsSettings(msgspec.Struct, frozen=True):
    """As in Dask, `authority`, `certificate` and `key` are each a path, or PEM text."""

    authority: str
    certificate: str
    key: str | None
    ciphers: str | None
    min_version: int
    max_version: int | None


def convert_dask_security(security: Any, role: str) -> TlsSettings:
    """Return the settings of `role` in a `distributed.Security`."""
    settings, max_version = security.get_tls_config_for_role(role), security.tls_max_version
    for name in ("ca_file", "cert", "key"):  # A task may run in another working directory.
        if settings[name] and os.path.exists(settings[name]):
            settings[name] = os.path.abspath(settings[name])
    return TlsSettings(
        settings["ca_file"],
        settings["cert"],
        settings["key"],
        settings["ciphers"],
        int(security.tls_min_version),
        None if max_version is None else int(max_version),
    )


class TlsStream(ssl.SSLSocket):
    """A TLS socket that behaves like a plain one when it would block."""

    def read(self, *arguments: Any) -> Any:
        try:
            return super().read(*arguments)
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            raise BlockingIOError(errno.EAGAIN, "TLS read") from None

    def send(self, data: Any, flags: int = 0) -> int:
        # After an incomplete write, OpenSSL requires the same first bytes, and no fewer. So every
        # write has the same limit, whichever method repeats it.
        try:
            return super().send(memoryview(data)[:MAX_WRITE_BYTES], flags)
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            raise BlockingIOError(errno.EAGAIN, "TLS write") from None

    def sendmsg(self, buffers: Iterable[Any], *_: Any) -> int:  # type: ignore[override]
        data = bytearray()
        for buffer in buffers:
            data += memoryview(buffer)[: MAX_WRITE_BYTES - len(data)]
            if len(data) == MAX_WRITE_BYTES:
                break
        return self.send(data) if data else 0

    def shutdown(self, how: int) -> None:
        socket.socket.shutdown(self, how)  # `SSLSocket` would then read ciphertext as data


def wrap_stream(stream: socket.socket, tls: TlsSettings | None, is_server: bool) -> socket.socket:
    """Return `stream`, under TLS if there are settings. Its first I/O does the handshake."""
    if tls is None:
        return stream
    return create_context(tls, is_server).wrap_socket(
        stream, server_side=is_server, do_handshake_on_connect=False
    )


@functools.cache
def create_context(tls: TlsSettings, is_server: bool) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.sslsocket_class = TlsStream
    context.check_hostname = False  # like Dask, which expects an authority of the cluster's own
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # as Dask's does from Python 3.13 on
    context.minimum_version = ssl.TLSVersion(tls.min_version)
    if tls.max_version is not None:
        context.maximum_version = ssl.TLSVersion(tls.max_version)
    if tls.ciphers:
        context.set_ciphers(tls.ciphers)
    if is_server:
        context.num_tickets = 0
    with tempfile.TemporaryDirectory() as directory:
        context.load_verify_locations(_get_pem_path(tls.authority, Path(directory, "authority")))
        context.load_cert_chain(
            _get_pem_path(tls.certificate, Path(directory, "certificate")),
            _get_pem_path(tls.key, Path(directory, "key")) if tls.key else None,
        )
    return context


def _get_pem_path(setting: str, temporary_path: Path) -> Path:
    """OpenSSL reads more kinds of blocks from a file than from memory, and Dask gives it files."""
    if "\n" not in setting:
        return Path(setting)
    temporary_path.write_text(setting)
    return temporary_path
