"""`cluster-id`: the name of a spread job's directory on the workers, and who may change that.

A copy of a run directory has the same file. It takes a new name, and only reads the disks under
the former one, which its original may still need.
"""

import os
import uuid
from pathlib import Path
from typing import Annotated

import msgspec

from orbitsplit.errors import JobError
from orbitsplit.records.files import FORMAT_VERSION, write_atomically
from orbitsplit.records.layout import CLUSTER_ID_FILE

RunId = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$")]


class RunIdentity(msgspec.Struct):
    run_id: RunId
    owner: str = ""  # identifies the run directory; empty up to format 3
    source_ids: list[RunId] = []  # of the runs that this one is a copy of
    format_version: int = FORMAT_VERSION


def read_identity(run_directory: Path) -> RunIdentity | None:
    if not (path := run_directory / CLUSTER_ID_FILE).exists():
        return None
    content = path.read_bytes()
    try:
        if content.startswith(b"{"):
            return msgspec.json.decode(content, type=RunIdentity)
        return msgspec.convert({"run_id": content.decode()}, RunIdentity)  # up to format 3
    except ValueError as error:
        raise JobError(f"{path} is damaged: {error}") from error


def claim_run_id(run_directory: Path) -> str:
    """Return a name that no other run directory uses, and store it."""
    owner = uuid.uuid5(
        uuid.NAMESPACE_URL, f"{run_directory.resolve().as_uri()}#{os.stat(run_directory).st_ino}"
    ).hex
    identity = read_identity(run_directory) or RunIdentity(uuid.uuid4().hex)
    if identity.owner not in ("", owner):
        identity = RunIdentity(uuid.uuid4().hex, "", [*identity.source_ids, identity.run_id])
    identity.owner = owner
    write_atomically(run_directory / CLUSTER_ID_FILE, msgspec.json.encode(identity), sync=True)
    return identity.run_id
