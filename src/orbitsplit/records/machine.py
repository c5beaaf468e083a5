"""A run's record of the machines that have computed it."""

import contextlib
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec.structs import asdict, replace

from orbitsplit.records.checksums import write_record
from orbitsplit.records.layout import MACHINE_FILE, RUN_FILE
from orbitsplit.records.record_reader import read_record

INSTRUCTION_SETS = ("portable", "avx2", "avx512")  # A CPU that has one has those before it.
_DIGEST_FIELDS = ("build", "step_digest")


class Platform(msgspec.Struct, frozen=True):
    """What can change the rounding of any job. An empty field is no requirement."""

    instruction_set: str = ""
    cpu: str = ""
    libraries: str = ""


class MachineIdentity(msgspec.Struct, frozen=True):
    """What can change the rounding of one job. Format 4 lacks the last two fields."""

    cpu: str
    build: str
    step_digest: str
    instruction_set: str = ""
    libraries: str = ""

    def matches_identity(self, other: "MachineIdentity") -> bool:
        """Return whether `other` has all fields that are known here. run.json has only some."""
        return all(value in ("", getattr(other, name)) for name, value in asdict(self).items())


class MachineRecord(msgspec.Struct, frozen=True):
    """The content of machine.json."""

    identity: MachineIdentity  # of the machine that began the job
    is_mixed: bool = False  # a machine with another identity has continued it
    other_identities: tuple[MachineIdentity, ...] = ()  # those machines'
    expected_platform: Platform = Platform()  # the sweep's, or a single job's instruction set
    format_version: Literal[1] = 1
    cohort_size: int = 1  # the largest cohort in which the job has run; absent before format 7

    def get_current_identity(self) -> MachineIdentity:
        """Return the latest with the narrowest instruction set, with which the job continues."""
        identities = reversed((self.identity, *self.other_identities))
        known = [item for item in identities if item.instruction_set] or [self.identity]
        return min(known, key=lambda item: rank_instruction_set(item.instruction_set))


def rank_instruction_set(name: str) -> int:
    """A machine without the native kernels is below all others."""
    return INSTRUCTION_SETS.index(name) if name in INSTRUCTION_SETS else -1


def read_machine_record(directory: Path) -> MachineRecord | None:
    """Before format 4, and if a power loss has emptied machine.json, it follows from run.json."""
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        record = msgspec.json.decode(read_record(directory, MACHINE_FILE), type=MachineRecord)
        if record.identity.instruction_set or not (origin := _read_origin(directory)):
            return record
        return replace(
            record, identity=replace(record.identity, instruction_set=origin.instruction_set)
        )
    origin = _read_origin(directory)
    return MachineRecord(origin) if origin else None


def write_machine_record(directory: Path, record: MachineRecord) -> None:
    write_record(directory, MACHINE_FILE, msgspec.json.encode(record))


def record_machine(
    directory: Path, identity: MachineIdentity, expected_platform: Platform | None = None
) -> None:
    """Add a machine that begins or continues the job. No earlier one is ever removed."""
    record = read_machine_record(directory) or MachineRecord(identity)
    if record.identity.matches_identity(identity):
        record = replace(record, identity=identity)
    if identity not in (record.identity, *record.other_identities):
        record = replace(
            record, is_mixed=True, other_identities=(*record.other_identities, identity)
        )
    record = replace(record, expected_platform=expected_platform or record.expected_platform)
    write_machine_record(directory, record)


def record_cohort_size(directory: Path, member_count: int) -> None:
    if (record := read_machine_record(directory)) and record.cohort_size < member_count:
        write_machine_record(directory, replace(record, cohort_size=member_count))


def summarize_machine_record(directory: Path) -> dict[str, Any]:
    """Return the keys of summary.json that say whether the result depends on its machines."""
    if (record := read_machine_record(directory)) is None:
        return {}
    identities = (record.identity, *record.other_identities)
    differences = dict.fromkeys(
        f"another {name}"
        if name in _DIGEST_FIELDS
        else f"{name} {value} instead of {expected_value}"
        for expected in (record.expected_platform, record.identity)
        for name, expected_value in asdict(expected).items()
        for value in (getattr(identity, name) for identity in identities)
        if value and expected_value and value != expected_value
    )
    return {
        "instruction_set": record.get_current_identity().instruction_set,
        "digests_may_differ": record.is_mixed or bool(differences),
        "machine_differences": "; ".join(differences) or None,
        "cohort_size": record.cohort_size,
    }


def _read_origin(directory: Path) -> MachineIdentity | None:
    try:
        info = msgspec.json.decode((directory / RUN_FILE).read_bytes(), type=dict[str, Any])
    except (FileNotFoundError, msgspec.DecodeError):
        return None
    provenance, kernel = info.get("provenance", {}), info.get("model", {}).get("kernel")
    instruction_set = kernel if kernel in INSTRUCTION_SETS else ""
    return MachineIdentity(
        provenance.get("cpu", ""), provenance.get("build", "unknown"), "", instruction_set
    )
