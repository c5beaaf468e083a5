"""Runs the factories of a stored job with the files that it has recorded, wherever they now are."""

import contextlib
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.records.opened_files import VERSION_KEY, WRITTEN, OpenedFile
from orbitsplit.scenario.files import list_factories, list_input_files, replace_files
from orbitsplit.scenario.relocation import iterate_copies
from orbitsplit.scenario.schema import Scenario
from orbitsplit.user_code.input_guard import (
    InputGuard,
    apply_guard,
    find_module_difference,
    format_change,
    format_new_input,
)
from orbitsplit.user_code.sources import Sources, discard_reusable_sources, reuse_sources


class RunGuard(InputGuard):
    """It covers the settings whose dotted keys `is_selected` accepts."""

    def __init__(
        self,
        scenario: Scenario,
        run_directory: Path,
        inputs: Mapping[str, str],
        is_selected: Callable[[str], object],
    ) -> None:
        """Raise InputError, naming the file, if one of theirs has no recorded version anywhere."""
        files = {
            key: _locate_input(key, path, run_directory, inputs)
            for key, path in list_input_files(scenario).items()
            if is_selected(key)
        }
        self.scenario = replace_files(scenario, files) if files else scenario
        factories = list_factories(self.scenario)
        super().__init__(
            files, {key: factories[key] for key in filter(is_selected, factories)}, inputs
        )
        self._run_directory = run_directory
        self._refuses_other_files = VERSION_KEY in inputs
        self.read_code()

    @contextlib.contextmanager
    def guard_factories(self) -> Iterator[None]:
        """Afterwards the factories' objects may read other files, but no changed one."""
        try:
            with apply_guard(self):
                yield
        finally:
            self._refuses_other_files = False
            if self.failure:  # A module may have caught the exception, and kept another value.
                discard_reusable_sources()

    def _locate_file(self, file: OpenedFile) -> Path:
        factory_directory = self._sources[self._factories[file.factory_key]].directory
        directories = filter(None, [factory_directory, self._run_directory])
        path = Path(file.path)
        return next(iterate_copies(path, file.digest, directories), path).absolute()

    def _is_written(self, path: Path) -> bool:
        """A caller's process does not observe all the writes that the job's processes did."""
        digests = {file.digest for file in self._opened_files if file.name == path.name}
        return super()._is_written(path) or (
            digests == {WRITTEN} and path not in self.expected_files
        )

    def _prepare_sources(self, sources: Sources) -> Sources:
        keys = self._list_keys(sources)
        files = [
            (file.name, file.digest) for file in self._opened_files if file.factory_key in keys
        ]
        return reuse_sources(sources, (VERSION_KEY in self.inputs, files))

    def _handle_read(self, keys: list[str], opened_path: str, path: Path, digest: str) -> None:
        digests = {
            file.digest
            for file in self._opened_files
            if file.factory_key in keys and file.name == path.name
        }
        is_recorded_module = any(
            self.inputs.get(f"sha256({key}:{name})") == digest
            for key in keys
            for name, other in self._sources[self._factories[key]].files.items()
            if other == path
        )
        is_recorded = is_recorded_module or not digests.isdisjoint((digest, WRITTEN))
        if keys and not is_recorded and (digests or self._refuses_other_files):
            self._fail((format_change if digests else format_new_input)(keys[0], path))


def _locate_input(key: str, path: Path, run_directory: Path, inputs: Mapping[str, str]) -> Path:
    """Prefer a factory's file beside which the modules are those of `inputs` too."""
    if (digest := inputs.get(f"sha256({key})")) is None:
        return path
    first_copy = None
    for copy in iterate_copies(path, digest, [run_directory]):
        first_copy = first_copy or copy
        is_factory = key.endswith("factory")
        with contextlib.suppress(OSError):
            if not (is_factory and find_module_difference(key, Sources(str(copy)), inputs)):
                return copy
    if first_copy is None:
        raise InputError(format_change(key, path))
    return first_copy
