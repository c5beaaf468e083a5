"""The files that travel with a job: its data files with the recorded content, and its snapshot."""

import contextlib
import functools
import json
import os
import threading
import zipfile
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from orbitsplit.records.files import hash_file
from orbitsplit.records.layout import INPUTS_FILE, WORKSPACE_PLAN_FILE
from orbitsplit.records.run_id import read_run_id
from orbitsplit.scenario import Scenario, format_scenario
from orbitsplit.scenario.files import list_data_files, replace_files
from orbitsplit.user_code.snapshot import encode_json, restore_file
from orbitsplit.user_code.workspace import WorkspacePlan

MAX_RETAINED_BYTE_COUNT = 256 << 20  # of one data file
MAX_BUNDLED_BYTE_COUNT = 1 << 20  # A snapshot's files up to this size travel in one ZIP file.
WORKER_STORE = "../inputs/snapshot"  # relative to a task's directory

_bundle_lock, _copy_lock = threading.Lock(), threading.Lock()


class InputFile(NamedTuple):
    key: str  # empty for a file of the command's store
    path: Path
    digest: str


class RelocatedInputs(NamedTuple):
    """The paths are relative to the task's directory on a worker."""

    scenario_text: str
    files: dict[str, InputFile]
    descriptions: dict[str, bytes]


def relocate_inputs(scenario: Scenario, inputs: Mapping[str, str]) -> RelocatedInputs:
    """Jobs share a data file, so that a fork server loads it once. Its path derives from its content."""
    files, paths = {}, {}
    for key, path in list_data_files(scenario).items():
        file = InputFile(key, path, inputs[f"sha256({key})"])
        paths[key] = Path(f"../inputs/{file.digest[:32]}/{path.name}")
        files[str(paths[key])] = file
    descriptions = {INPUTS_FILE: json.dumps(inputs).encode()}
    return RelocatedInputs(format_scenario(replace_files(scenario, paths)), files, descriptions)


def add_snapshot(inputs: RelocatedInputs, plan: WorkspacePlan) -> RelocatedInputs:
    """The worker's plan has the name of the job's outbox as its destination."""
    store = Path(plan.stores[0])
    names = set(os.listdir(store))
    entries = {entry for entry in plan.snapshot.files.values() if entry.sha256 in names}
    bundled = frozenset(
        item.sha256 for item in entries if item.byte_count <= MAX_BUNDLED_BYTE_COUNT
    )
    digests = {entry.sha256 for entry in entries} - bundled
    with _bundle_lock:
        digests.add(bundle_digest := _create_bundle(store, bundled))
    files = {f"{WORKER_STORE}/{name}": InputFile("", store / name, name) for name in digests}
    plan = replace(
        plan,
        stores=[f"{WORKER_STORE}/{bundle_digest}", WORKER_STORE],
        destination=plan.destination and get_outbox_name(Path(plan.destination)),
        is_outbox=True,
    )
    descriptions = inputs.descriptions | {WORKSPACE_PLAN_FILE: encode_json(plan)}
    return RelocatedInputs(inputs.scenario_text, inputs.files | files, descriptions)


def get_outbox_name(run_directory: Path) -> str:
    return f"run-{read_run_id(run_directory)}"


def retain_input(file: InputFile, cache_directory: Path) -> Path:
    """Return the path of a data file's copy, which may be absent. It serves workers that join later."""
    path = cache_directory / "inputs" / file.digest
    with _copy_lock, contextlib.suppress(OSError):
        is_small = file.path.is_file() and file.path.stat().st_size <= MAX_RETAINED_BYTE_COUNT
        if file.key and is_small and not path.exists():
            path.parent.mkdir(mode=0o700, exist_ok=True)
            restore_file([file.path], file.digest, path)
    return path


@functools.lru_cache(maxsize=256)
def _create_bundle(store: Path, digests: frozenset[str]) -> str:
    """Add a ZIP file of those files to `store`, and return its SHA-256."""
    with zipfile.ZipFile(path := store / "bundle", "w") as bundle:
        for digest in sorted(digests):
            bundle.writestr(zipfile.ZipInfo(digest), (store / digest).read_bytes())
    return path.replace(store / hash_file(path)).name
