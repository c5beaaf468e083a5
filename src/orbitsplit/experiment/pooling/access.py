"""Where the pools of a sweep without a Dask cluster listen, and with which certificates."""

import contextlib
import fcntl
import importlib.util
import ipaddress
import socket
import struct

from orbitsplit.backends.cluster import wire
from orbitsplit.backends.cluster.tls import TlsSettings, convert_dask_security, create_context
from orbitsplit.errors import InputError

LOOPBACK_ADDRESS = "127.0.0.1"
_SIOCGIFADDR = 0x8915
_INTERFACE_REQUEST = struct.Struct("16s4x4s16x")  # `struct ifreq`: a name, and an IPv4 address


def choose_listener_address(host: str | None) -> str:
    """Return the address of `host`, or else of this machine's name or of its only interface."""
    if host:
        try:
            return _resolve_own_address(host)
        except (OSError, UnicodeError) as error:
            raise InputError(f"--host {host} is no address of this machine: {error}") from error
    with contextlib.suppress(OSError, UnicodeError):
        if not is_loopback(address := _resolve_own_address(socket.gethostname())):
            return address
    addresses = [address for address in _list_interface_addresses() if not is_loopback(address)]
    return addresses[0] if len(addresses) == 1 else LOOPBACK_ADDRESS


def is_loopback(address: str) -> bool:
    return ipaddress.ip_address(address).is_loopback


def read_configured_tls() -> TlsSettings | None:
    """Return the certificate of a worker in Dask's configuration, if that has an authority."""
    if importlib.util.find_spec("distributed") is None:
        return None
    import dask.config

    keys = ("distributed.comm.tls.ca-file", "distributed.comm.require-encryption")
    if not any(dask.config.get(key, None) for key in keys):
        return None
    import distributed

    try:
        settings = convert_dask_security(distributed.Security(), "worker")
        create_context(settings, is_server=True)
    except (OSError, TypeError) as error:
        raise InputError(
            "Dask's configuration asks for TLS, but distributed.comm.tls.ca-file, worker.cert or "
            f"worker.key is missing or invalid: {error}"
        ) from error
    return settings


def _resolve_own_address(host: str) -> str:
    with socket.socket(wire.get_family(host)) as stream:
        stream.bind((host, 0))
        address: str = stream.getsockname()[0]
    if ipaddress.ip_address(address).is_unspecified:
        raise OSError("other machines cannot connect to it")
    return address


def _list_interface_addresses() -> list[str]:
    addresses = []
    with socket.socket() as stream:
        for _, name in socket.if_nameindex():
            with contextlib.suppress(OSError):  # It has no IPv4 address.
                reply = fcntl.ioctl(
                    stream, _SIOCGIFADDR, _INTERFACE_REQUEST.pack(name.encode(), b"")
                )
                addresses.append(socket.inet_ntoa(_INTERFACE_REQUEST.unpack(reply)[1]))
    return addresses
