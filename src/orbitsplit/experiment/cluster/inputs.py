"""The files that travel with a job: those of its record of inputs, with the recorded content."""

import contextlib
import hashlib
import json
import os
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

from orbitsplit.errors import InputError, is_user_file
from orbitsplit.records.files import write_once
from orbitsplit.records.layout import INPUTS_FILE, MIRROR_FILE
from orbitsplit.records.opened_files import WRITTEN, list_opened_files
from orbitsplit.scenario import Scenario, format_scenario, list_factories, list_input_files
from orbitsplit.scenario.files import replace_files
from orbitsplit.user_code.imports import get_main_path, list_import_directories, list_source_files
from orbitsplit.user_code.input_guard import format_change
from orbitsplit.user_code.mirror import Mirror

MAX_RETAINED_BYTE_COUNT = 256 << 20  # of one file


class InputFile(NamedTuple):
    key: str
    path: Path
    digest: str


class RelocatedInputs(NamedTuple):
    """The paths are relative to the task's directory on a worker."""

    scenario_text: str
    files: dict[str, InputFile]
    descriptions: dict[str, bytes]


def relocate_inputs(scenario: Scenario, inputs: Mapping[str, str]) -> RelocatedInputs:
    """A worker keeps a file under its path, so each directory's name derives from its content."""
    files: dict[str, InputFile] = {}
    paths: dict[str, Path] = {}
    factory_files: list[InputFile] = []
    for key, path in list_input_files(scenario).items():
        path = (get_main_path(str(path)) if key.endswith("factory") else None) or path
        file = InputFile(key, path, inputs[f"sha256({key})"])
        if key.endswith("factory") or "arguments." in key:
            factory_files.append(file)
        else:  # Jobs with different factories share it, so that a fork server loads it once.
            paths[key] = Path(f"../inputs/{file.digest[:32]}/{path.name}")
            files[str(paths[key])] = file
    descriptions = {INPUTS_FILE: json.dumps(inputs).encode()}
    if list_factories(scenario):
        modules, roots = _list_modules(scenario, inputs)
        opened_files = [
            InputFile(file.factory_key, Path(os.path.abspath(file.path)), file.digest)
            for file in list_opened_files(inputs)
            if file.digest != WRITTEN
        ]
        found_files = [*modules, *opened_files]
        links = {link: target for file in found_files for link, target in _iterate_links(file.path)}
        # A worker loads the scenario before it creates the links.
        mirrored = {file.path.resolve(): file for file in found_files}
        mirrored |= {file.path: file for file in factory_files}
        identity = repr(
            (sorted((str(path), file.digest) for path, file in mirrored.items()), links)
        )
        root = f"../inputs/{hashlib.sha256(identity.encode()).hexdigest()[:32]}"
        files |= {f"{root}{path}": file for path, file in mirrored.items()}
        paths |= {file.key: Path(f"{root}{file.path}") for file in factory_files}
        directories = [
            entry
            for entry in dict.fromkeys([*list_import_directories(), *roots])
            if any(file.path.is_relative_to(entry) for file in (*factory_files, *found_files))
        ]
        written_paths = [
            os.path.abspath(file.path)
            for file in list_opened_files(inputs)
            if file.digest == WRITTEN
        ]
        mirror = Mirror(root, os.getcwd(), directories, links, written_paths)
        descriptions[MIRROR_FILE] = msgspec.json.encode(mirror)
    return RelocatedInputs(format_scenario(replace_files(scenario, paths)), files, descriptions)


def read_input(file: InputFile, cache_directory: Path) -> bytes:
    """Return the recorded content, or raise InputError. A copy serves the workers that join later."""
    copy_path = cache_directory / f"input-{file.digest}"
    for path in (copy_path, file.path):
        try:
            content = path.read_bytes()
        except OSError:
            continue
        if hashlib.sha256(content).hexdigest() == file.digest:
            if path != copy_path and len(content) <= MAX_RETAINED_BYTE_COUNT:
                with contextlib.suppress(OSError):
                    write_once(copy_path, content)
            return content
    raise InputError(format_change(file.key, file.path))


def _iterate_links(path: Path) -> Iterator[tuple[str, str]]:
    """Yield each symbolic link on the way to `path`, with its final target."""
    for prefix in (*path.parents, path):
        if prefix.is_symlink():
            yield str(prefix.parent.resolve() / prefix.name), str(prefix.resolve())


def _list_modules(
    scenario: Scenario, inputs: Mapping[str, str]
) -> tuple[list[InputFile], list[str]]:
    """Return the user's modules, and the directories of those that only an installer's finder has."""
    modules, roots = [], []
    for key, source in list_factories(scenario).items():
        try:
            paths = list_source_files(source)
        except OSError as error:
            raise InputError(format_change(key, Path(error.filename))) from error
        main_path = get_main_path(source)
        for name, path in paths.items():
            if (digest := inputs.get(f"sha256({key}:{name})")) and is_user_file(path):
                modules.append(InputFile(key, path, digest))
                if not main_path or path.parents[name.count("/")] != main_path.parent:
                    roots.append(str(path.parents[name.count("/")]))
    return modules, roots
