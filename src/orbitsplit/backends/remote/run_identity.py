"""`cluster-id`: the name of a spread job's directory on the workers, and who may change that.

A copy of a run directory has the same file. It takes a new name, and only reads the disks under
the former one, which its original may still need. A file of format 3 cannot tell a copy from its
original, so both take new names.
"""

import os
import uuid
from pathlib import Path
from typing import Annotated

import msgspec

from orbitsplit.errors import JobError
from orbitsplit.records.files import FORMAT_VERSION, write_atomically
from orbitsplit.records.layout import CLUSTER_ID_FILE
from orbitsplit.records.run_id import claim_run_id

RunId = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$")]


class RunIdentity(msgspec.Struct):
    run_id: RunId
    owner: str = ""  # the run's id, or a hash of its path in formats 4 and 5; empty before
    source_ids: list[RunId] = []  # of the runs that this one is a copy of
    shared_id: RunId | None = None  # its name in format 3; the disks there are only read
    directory: bytes = b""  # the path of the run directory
    source_directories: list[bytes] = []  # likewise, of `source_ids`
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


def claim_cluster_id(run_directory: Path) -> str:
    """Return a name that no other run directory uses, and store it."""
    owner = claim_run_id(run_directory)
    former_owner = uuid.uuid5(
        uuid.NAMESPACE_URL, f"{run_directory.resolve().as_uri()}#{os.stat(run_directory).st_ino}"
    ).hex
    new_id = uuid.uuid4().hex
    identity = read_identity(run_directory) or RunIdentity(new_id, owner)
    if not identity.owner:
        identity = RunIdentity(new_id, owner, shared_id=identity.run_id)
    elif identity.owner not in (owner, former_owner):
        source_ids = [*identity.source_ids, identity.run_id]
        directories = list(filter(None, [*identity.source_directories, identity.directory]))
        identity = RunIdentity(
            new_id, owner, source_ids, identity.shared_id, source_directories=directories
        )
    identity.owner, identity.directory = owner, os.fsencode(run_directory.resolve())
    write_atomically(run_directory / CLUSTER_ID_FILE, msgspec.json.encode(identity), sync=True)
    return identity.run_id
