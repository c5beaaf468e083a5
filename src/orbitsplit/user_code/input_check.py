"""Checks a job's named files and modules against the SHA-256 that it has recorded for each."""

import contextlib
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from orbitsplit.errors import InputError, RestartError, restore_paths
from orbitsplit.records.file_digests import FileStamp, hash_if_readable, read_file_stamp
from orbitsplit.records.opened_files import VERSION_KEY, read_input_digests
from orbitsplit.scenario import Scenario, list_factories, list_input_files
from orbitsplit.scenario.files import is_code_key
from orbitsplit.user_code.sources import Sources, load_sources
from orbitsplit.user_code.workspace import get_workspace, watch_call

CHANGE_MESSAGE = "is absent or has changed since the job's start"
# By dotted key, for the task of this process
_digests: dict[str, str] = {}
_stamps: dict[str, tuple[Path, FileStamp | None]] = {}  # of the files that it reads in place


def check_task_inputs(scenario: Scenario, task_directory: Path) -> None:
    """Raise InputError unless the files are those that `task_directory` records."""
    inputs, workspace = read_input_digests(task_directory), get_workspace()
    for key, path in list_input_files(scenario).items():
        if digest := inputs.get(f"sha256({key})"):
            _digests[key] = digest
            is_external = any(map(path.is_relative_to, scenario.files.external))
            if not (workspace and is_code_key(key)) or (is_external and path.suffix != ".py"):
                if workspace and is_code_key(key):
                    path = Path(workspace.locate_path(str(path)))
                _stamps[key] = path, _read_stamp(path)
                _check_file(key, path)
    check_modules(list_factories(scenario), inputs)


def get_checked_digest(key: str) -> str | None:
    return _digests.get(key)


@contextlib.contextmanager
def check_reads() -> Iterator[None]:
    """Enclose code that reads the task's inputs. A changed file also explains that code's error."""
    try:
        yield
    finally:
        for key, (path, stamp) in _stamps.items():
            if _read_stamp(path) != stamp:
                _check_file(key, path)
                raise RestartError(f"the input {path} was rewritten while the job read its inputs")


def check_modules(factories: Mapping[str, str], inputs: Mapping[str, str]) -> None:
    """Raise InputError if a module differs, such as an installed one, which no snapshot has."""
    for key, source in factories.items():
        with watch_call():
            try:
                sources = load_sources(source)
            except OSError as error:
                raise InputError(format_change(key, Path(error.filename))) from error
        if difference := find_module_difference(key, sources, inputs):
            raise InputError(difference)


def find_module_difference(key: str, sources: Sources, inputs: Mapping[str, str]) -> str:
    """Return how the modules of the factory at `key` differ from `inputs`, or an empty string."""
    recorded, main_path = get_module_digests(inputs, key), sources.main_path
    if main_path and (digest := inputs.get(f"sha256({key})")):
        recorded[main_path.name] = digest
    for name, digest in sources.digests.items():
        if recorded.get(name, digest) != digest:
            return format_change(key, sources.files[name])
        if is_new_import(name, recorded, inputs):
            return restore_paths(
                f"the code of {key} now reads {sources.files[name]}, "
                "which the job has not recorded; move that file away"
            )
    absent_names = recorded.keys() - sources.digests.keys() if VERSION_KEY in inputs else ()
    return format_change(key, Path(min(absent_names))) if absent_names else ""


def get_module_digests(inputs: Mapping[str, str], key: str) -> dict[str, str]:
    """Return those of the factory at `key` by their import paths, except that of its own file.

    Up to format 4, they included those in a package's hidden directories, which no import reaches.
    """
    prefix = f"sha256({key}:"
    names = (name for name in inputs if name.startswith(prefix) and "/." not in name)
    return {name[len(prefix) : -1]: inputs[name] for name in names}


def is_new_import(name: str, recorded_names: Iterable[str], inputs: Mapping[str, str]) -> bool:
    """Return whether an `import` statement now finds the module `name`, but found none for `inputs`.

    A new file in a known package does not count.
    """
    top_name = name.partition("/")[0]
    return VERSION_KEY in inputs and all(
        other.partition("/")[0] != top_name for other in recorded_names
    )


def format_change(key: str, path: Path) -> str:
    return restore_paths(f"the input of {key} at {path} {CHANGE_MESSAGE}; restore it")


def _check_file(key: str, path: Path) -> None:
    if hash_if_readable(path) != _digests[key]:
        raise InputError(format_change(key, path))


def _read_stamp(path: Path) -> FileStamp | None:
    with contextlib.suppress(OSError):
        return read_file_stamp(path)
    return None
