"""A run's record of the machine that began it."""

from pathlib import Path
from typing import Literal

import msgspec

from orbitsplit.records.files import write_atomically
from orbitsplit.records.layout import MACHINE_FILE, RUN_FILE


class MachineIdentity(msgspec.Struct, frozen=True):
    cpu: str
    build: str
    step_digest: str


class MachineRecord(msgspec.Struct, frozen=True):
    """The content of machine.json."""

    identity: MachineIdentity  # of the machine that began the job
    is_mixed: bool = False  # a machine with another identity has continued it
    format_version: Literal[1] = 1


def read_machine_record(directory: Path) -> MachineRecord | None:
    try:
        return msgspec.json.decode((directory / MACHINE_FILE).read_bytes(), type=MachineRecord)
    except (FileNotFoundError, msgspec.DecodeError):  # A power loss can empty a launcher's copy.
        return None


def record_machine(directory: Path, identity: MachineIdentity) -> None:
    """Record that this machine begins or continues the job. An earlier release's run has no record."""
    record = read_machine_record(directory)
    if not (directory / RUN_FILE).exists():
        record = MachineRecord(identity)
    elif record and record.identity != identity and not record.is_mixed:
        record = MachineRecord(record.identity, is_mixed=True)
    else:
        return
    write_atomically(directory / MACHINE_FILE, msgspec.json.encode(record), sync=True)
