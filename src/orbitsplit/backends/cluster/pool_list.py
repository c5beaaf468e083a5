"""How a job's root learns of its pools. The launcher imports this module."""

import msgspec

from orbitsplit.backends.cluster.wire import Credentials

POOL_LIST_NAME = "pools.json"  # in the job's cache directory
POOL_ADDRESS_NAME = "address.json"  # in the directory of a `pool` task


class PoolAccess(msgspec.Struct):
    credentials: Credentials
    listener_address: str = ""  # only for a pool


class PoolList(msgspec.Struct):
    """Both fields are keyed by the address of a Dask worker."""

    addresses: dict[str, tuple[str, int]] = {}
    failures: dict[str, str] = {}  # of the pools that could not start
