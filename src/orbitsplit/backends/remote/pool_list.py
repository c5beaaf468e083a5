"""How a job's root learns of its pools. The launcher imports this module."""

import hashlib

import msgspec

from orbitsplit.backends.remote.wire import Credentials

POOL_LIST_NAME = "pools.json"  # in the cache directory of a job that is in no sweep
POOL_ADDRESS_NAME = "address.json"  # in the directory of a `pool` task


class PoolAccess(msgspec.Struct):
    """Each job has its own secret, so no pool can compute a round of another job."""

    credentials: Credentials
    listener_address: str = ""  # only for a pool
    is_in_sweep: bool = False  # The pools run only on idle machines, and may serve other jobs too.


class PoolList(msgspec.Struct):
    """Both fields are keyed by the name of a machine, such as the address of its Dask worker."""

    addresses: dict[str, tuple[str, int]] = {}
    failures: dict[str, str] = {}  # of the pools that could not start


def format_list_name(secret: bytes, is_in_sweep: bool) -> str:
    """Return the name of a job's `PoolList` in its cache directory, which a sweep's jobs share."""
    return (
        f"pools-{hashlib.sha256(secret).hexdigest()[:32]}.json" if is_in_sweep else POOL_LIST_NAME
    )
