"""Where the pools of a sweep without a Dask cluster listen, and with which certificates."""

import contextlib
import fcntl
import importlib.util
import ipaddress
import logging
import socket

from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.tls import TlsSettings, convert_dask_security, create_context
from orbitsplit.errors import InputError

LOOPBACK_ADDRESS = "127.0.0.1"
_SIOCGIFADDR = 0x8915

_logger = logging.getLogger(__name__)


def choose_listener_address(host: str | None) -> str:
    """Without `host`, no other machine can connect: the connections may lack TLS."""
    try:
        return _resolve_own_address(host) if host else LOOPBACK_ADDRESS
    except (OSError, UnicodeError) as error:
        raise InputError(f"--host {host} is no address of this machine: {error}") from error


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
    # Debian's /etc/hosts maps a machine's own name to 127.0.1.1.
    if is_loopback(address) and host != address and "localhost" not in host:
        if len(addresses := _list_network_addresses()) == 1:
            return addresses[0]
        _logger.warning(
            "--host %s is the loopback address %s here, so this command computes no round for "
            "other machines. Give the address of their network: this machine has %s.",
            *(host, address, ", ".join(addresses) or "none"),
        )
    return address


def _list_network_addresses() -> list[str]:
    """Return the IPv4 address of each interface but the loopback one."""
    addresses = []
    with socket.socket(type=socket.SOCK_DGRAM) as stream:
        for _, name in socket.if_nameindex():
            with contextlib.suppress(OSError):  # It has no address.
                request = fcntl.ioctl(stream, _SIOCGIFADDR, name.encode().ljust(40, b"\0"))
                addresses.append(socket.inet_ntoa(request[20:24]))
    return [address for address in addresses if not is_loopback(address)]
