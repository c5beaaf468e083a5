"""Private copies of a factory's modules, which no other factory and no caller shares.

Their `import` statements, `importlib.import_module` and `sys.path` are their own. The real
`sys.modules` has them only under prefixed names, for `pickle` and `inspect`. Installed libraries are shared.
"""

import builtins
import collections
import contextlib
import functools
import importlib.util
import itertools
import os
import re
import sys
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import FrameType, ModuleType
from typing import Any

from orbitsplit.errors import is_user_file
from orbitsplit.user_code.artifacts import is_copy, is_placeholder
from orbitsplit.user_code.imports import SHARED_NAMES, Location, find_top_level_module
from orbitsplit.user_code.repeated_statements import execute_again
from orbitsplit.user_code.sources import MODULE_PREFIX, Sources

_OWNER_NAME = "__module_copies__"  # in the copies' builtins
_UNIMPORTABLE_MAIN_NAME = "__factory__"
# Of any copies. Up to format 3, only a factory's own file had such a name, which ends at the digest.
_ANY_PREFIX = re.compile(rf"^{MODULE_PREFIX}[0-9a-f]{{16}}(_(\d+_)?|$)")
_shared_copies: dict[Sources, list["ModuleCopies"]] = {}
_shared_indices = itertools.count()


class _ThreadState(threading.local):
    active: "ModuleCopies | None" = None
    library_import_depth = 0


_thread = _ThreadState()


class _ModuleProxy(ModuleType):
    """A module of the standard library in which some attributes are private."""

    def __init__(self, module: ModuleType, **attributes: object) -> None:
        super().__init__(module.__name__)
        vars(self).update(attributes, _module=module)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._module, name)

    def __setattr__(self, name: str, value: object) -> None:
        if name in vars(self):
            vars(self)[name] = value
        else:
            setattr(self._module, name, value)


class _ModuleTable(collections.UserDict[str, Any]):
    """`sys.modules`, in which a factory's modules are also found by their plain names."""

    def __init__(self, copies: "ModuleCopies", prefix: str) -> None:
        self.data, self._copies, self._prefix = sys.modules, copies, prefix

    def __getitem__(self, name: str) -> Any:
        return self._find_own_module(name) or self.data[name]

    def __setitem__(self, name: str, module: Any) -> None:
        file = vars(module).get("__file__") if isinstance(module, ModuleType) else None
        if isinstance(file, str) and is_user_file(Path(file).absolute()):
            self._copies.register_module(name, module)
        else:  # It stands in for a library, which all factories share.
            self.data[name] = module

    def __contains__(self, name: object) -> bool:
        return bool(self._find_own_module(str(name))) or name in self.data

    def __delitem__(self, name: str) -> None:
        if self._copies.registered_modules.pop(name, None):
            self.data.pop(name, None)
        elif self._find_own_module(name) is None:  # A copy is never stale.
            del self.data[name]

    def _find_own_module(self, name: str) -> ModuleType | None:
        copies = self._copies
        return copies.registered_modules.get(name) or copies.modules.get(f"{self._prefix}{name}")

    def copy(self) -> Any:
        return self.data.copy()


class ModuleCopies:
    sources: Sources

    def __init__(self, earlier_copies: "ModuleCopies | None" = None) -> None:
        """`earlier_copies` are those of the same sources for another call of the factory."""
        self._earlier_copies = earlier_copies
        self.modules: dict[str, ModuleType] = {}  # by their prefixed names
        self.registered_modules: dict[str, ModuleType] = {}  # by the code, in its `sys.modules`
        # It encloses the top level of a module that a method imports, after the factory's call.
        self.enclose_late_import: Callable[[], contextlib.AbstractContextManager[None]] = (
            contextlib.nullcontext
        )
        self.call_key: str | None = None  # of the factory's call, once there has been one
        self._builtins = vars(builtins) | {"__import__": self._import_module, _OWNER_NAME: self}
        self._locks: dict[str, threading.RLock] = {}
        self._construction_depth = 0
        self._shared_path: list[str] | None = None  # `sys.path`, during an activation
        self._taken_entries: list[str] = []  # of `sys.path`, which are in the private one too
        self._hidden_modules: dict[str, ModuleType | None] = {}  # of `sys.modules`, by aliases

    def attach_sources(self, sources: Sources, name_suffix: str = "") -> None:
        self.sources, self._prefix = sources, sources.name_prefix + name_suffix
        self._proxies = {
            "sys": _ModuleProxy(
                sys,
                path=list(sources.search_path),
                modules=_ModuleTable(self, self._prefix),
            ),
            "importlib": _ModuleProxy(importlib, import_module=self._import_by_name),
        }
        if _AliasFinder not in sys.meta_path:  # Another thread may be iterating over the list.
            sys.meta_path = [_AliasFinder, *sys.meta_path]

    @contextlib.contextmanager
    def activate(self, is_constructing: bool = False) -> Iterator[None]:
        """Let libraries on this thread, such as `pickle`, import these modules by their names."""
        previous, _thread.active = _thread.active, self
        self._construction_depth += is_constructing
        if previous is not self:
            sys.modules.update(self.modules)
            for name, registered in self.registered_modules.items():
                self._set_alias(name, registered)
            self._shared_path = list(sys.path) if is_constructing else self._shared_path
        try:
            yield
        finally:
            self._construction_depth -= is_constructing
            _thread.active = previous
            if is_constructing and previous is not self:
                self._take_added_directories()
                self._shared_path = None
                self._remove_taken_directories()
            while previous is not self and self._hidden_modules:
                name, module = self._hidden_modules.popitem()
                sys.modules.pop(name, None)
                if module is not None:
                    sys.modules[name] = module

    def register_module(self, name: str, module: ModuleType) -> None:
        """The real `sys.modules` has it during each activation."""
        self.registered_modules[name] = module
        if _thread.active is self:
            self._set_alias(name, module)
        else:  # In a layer's `forward`, no end of an activation would remove an alias.
            sys.modules[name] = module

    def _set_alias(self, name: str, module: ModuleType) -> None:
        self._hidden_modules.setdefault(name, sys.modules.get(name))
        sys.modules[name] = module

    def load_main(self) -> ModuleType:
        """Return the factory's own module, which is executed at the first call."""
        if (path := self.sources.main_path) is None:
            return self._import_by_name(self.sources.source)
        location = Location(path, None)
        is_importable = path.stem.isidentifier() and self._locate(path.stem)[0] == location
        return self._load_module(path.stem if is_importable else _UNIMPORTABLE_MAIN_NAME, location)

    def add_alias(self, name: str) -> None:
        """Put the user's module `name`, if there is one, in `sys.modules` during the activation.

        `name` may have the prefix of other copies, as in a pickle from before an edit.
        """
        plain_name = _ANY_PREFIX.sub("", name)
        if name and (not plain_name or self._owns_module(plain_name)):
            module = self._import_by_name(plain_name) if plain_name else self.load_main()
            if name != self._prefix + plain_name:
                self._hidden_modules.setdefault(name, sys.modules.get(name))
                if "." in name:
                    self.add_alias(name.rpartition(".")[0])
            sys.modules[name] = module

    def find_specification(self, name: str) -> ModuleSpec | None:
        """Answer the import system, which knows neither the private `sys.path` nor the copies."""
        self._take_added_directories()
        top_name = name.partition(".")[0]
        if not self._owns_module(name):
            location = self._locate(name)[0] if name == top_name else None
            if (
                location
                and location.file
                and location != find_top_level_module(name, sys.path, None)
            ):
                return PathFinder.find_spec(name, self._get_search_path())
            return None
        library = find_top_level_module(top_name, sys.path, None)
        if library and not library.is_user_module():  # Libraries keep their own dependencies.
            return None
        own_name = name.removeprefix(self._prefix)
        if (location := self._locate(own_name)[0]) is None:
            return None
        specification = ModuleSpec(name, _AliasLoader(self), origin=str(location.file))  # type: ignore[arg-type]
        if location.directories is not None:
            specification.submodule_search_locations = list(location.directories)
        return specification

    def _take_added_directories(self) -> None:
        """Make those private that the code has added to `sys.path` through a library, like `site`.

        They stay in `sys.path` during the activation, because `torch.hub` removes its own again.
        """
        shared_path, private_path = self._shared_path, self._proxies["sys"].path
        if shared_path is None or sys.path == shared_path or _thread.library_import_depth:
            return
        for entry in set(self._taken_entries).difference(sys.path).intersection(private_path):
            private_path.remove(entry)
        first_entries = list(itertools.takewhile(lambda entry: entry not in shared_path, sys.path))
        last_entries = [
            entry for entry in sys.path[len(first_entries) :] if entry not in shared_path
        ]
        private_path[:] = [*first_entries, *private_path, *last_entries]
        kept_entries = [entry for entry in self._taken_entries if entry in sys.path]
        self._taken_entries = [*kept_entries, *first_entries, *last_entries]
        self._shared_path = list(sys.path)

    def _remove_taken_directories(self) -> None:
        while self._taken_entries:
            entry = self._taken_entries.pop()
            if entry in sys.path and is_user_file(Path(entry, "__init__.py").absolute()):
                sys.path.remove(entry)

    @contextlib.contextmanager
    def _import_library(self) -> Iterator[None]:
        """What its top level adds to `sys.path` stays there."""
        _thread.library_import_depth += 1
        try:
            with self.activate():
                yield
        finally:
            _thread.library_import_depth -= 1
            self._shared_path = self._shared_path and list(sys.path)

    def _prepare_import(self, name: str) -> None:
        """In a workspace, a module that the snapshot lacks is absent, whatever `sys.path` has."""
        self._take_added_directories()
        top_name = name.removeprefix(self._prefix).partition(".")[0]
        if self.sources.workspace and top_name not in SHARED_NAMES:
            is_known = top_name in self._proxies["sys"].modules or self._locate(top_name)[0]
            location = None if is_known else find_top_level_module(top_name, sys.path, None)
            if location and location.is_user_module():
                raise ModuleNotFoundError(f"No module named {top_name!r}", name=top_name)
            for entry in () if is_known else self._get_search_path():  # Landlock may hide it.
                for path in (f"{entry}/{top_name}.py", f"{entry}/{top_name}/__init__.py"):
                    if os.path.exists(path):
                        self.sources.workspace.check_open(path, os.O_RDONLY)

    def _get_search_path(self) -> list[str]:
        """The snapshot has the modules of a directory that the code adds by its absolute path."""
        entries, workspace = self._proxies["sys"].path, self.sources.workspace
        entries = list(map(os.path.abspath, entries))
        copies = map(workspace.locate_path, entries) if workspace else entries
        return [
            entry if entry in self.sources.search_path or not is_copy(copy) else copy
            for entry, copy in zip(entries, copies, strict=True)
            if not is_placeholder(entry)  # An import lists each entry, which would fail the job.
        ]

    def _owns_module(self, name: str) -> bool:
        top_name = name.removeprefix(self._prefix).partition(".")[0]
        if top_name in self.registered_modules:  # The import system finds it in an activation.
            return False
        return self._prefix + top_name in self.modules or self._locate(top_name)[1]

    def _locate(self, name: str) -> tuple[Location | None, bool]:
        if name in sys.stdlib_module_names:
            return None, False
        if "." not in name:
            return self.sources.locate_module(name, self._get_search_path())
        parent = self._import_by_name(name.rpartition(".")[0])
        return self.sources.locate_module(name, getattr(parent, "__path__", ()))

    def _import_by_name(self, name: str, package: str | None = None) -> ModuleType:
        name = importlib.util.resolve_name(name, package)
        self._prepare_import(name)
        if not self._owns_module(name):
            with self._import_library():
                return self._proxies.get(name) or importlib.import_module(name)
        name = name.removeprefix(self._prefix)
        location, is_source = (
            (None, True) if self._prefix + name in self.modules else self._locate(name)
        )
        if location and not is_source:  # an extension module, or bytecode
            module = _load_binary_module(self._prefix + name, location)
            self._bind_module(name, module)
            return module
        return self._load_module(name, location)

    def _import_module(
        self,
        name: str,
        globals: Mapping[str, Any] | None = None,
        locals: Mapping[str, Any] | None = None,
        fromlist: Sequence[str] | None = (),
        level: int = 0,
    ) -> ModuleType:
        if level:
            name = importlib.util.resolve_name(
                "." * level + name, (globals or {}).get("__package__")
            )
        self._prepare_import(name)
        if not self._owns_module(name):
            with self._import_library():
                module = builtins.__import__(name, globals, locals, fromlist or ())
            return self._proxies.get(name if fromlist else name.partition(".")[0], module)
        module = self._import_by_name(name)
        if not fromlist:
            return self._import_by_name(name.partition(".")[0])
        for attribute in vars(module).get("__all__", ()) if "*" in fromlist else fromlist:
            if "__path__" in vars(module) and not hasattr(module, attribute):
                submodule_name = f"{name.removeprefix(self._prefix)}.{attribute}"
                if self._locate(submodule_name)[0]:
                    self._import_by_name(submodule_name)
        return module

    def _load_module(self, name: str, location: Location | None) -> ModuleType:
        private_name = self._prefix + name
        with self._locks.setdefault(name, threading.RLock()):
            if private_name in self.modules:
                return self.modules[private_name]
            if location is None:
                raise ModuleNotFoundError(f"No module named {name!r}", name=name)
            module = importlib.util.module_from_spec(_create_specification(private_name, location))
            vars(module)["__builtins__"] = self._builtins
            self.modules[private_name] = sys.modules[private_name] = module
            enclose = (
                contextlib.nullcontext if self._construction_depth else self.enclose_late_import
            )
            try:
                with enclose(), self.activate(is_constructing=True):
                    if location.file:
                        self._execute_file(name, location.file, module)
            except BaseException:
                del self.modules[private_name]
                sys.modules.pop(private_name, None)
                raise
            self._bind_module(name, module)
            return module

    def _execute_file(self, name: str, path: Path, module: ModuleType) -> None:
        copies = self._earlier_copies
        if copies and (earlier := copies.modules.get(copies._prefix + name)):
            execute_again(self.sources.contents[path], path, module, earlier)
        else:
            exec(self.sources.compile_file(path), vars(module))

    def _bind_module(self, name: str, module: ModuleType) -> None:
        parent_name, _, attribute = name.rpartition(".")
        if parent_name:
            setattr(self.modules[self._prefix + parent_name], attribute, module)


class _AliasFinder:
    """An entry of `sys.meta_path`, which finds nothing unless its thread runs a factory's code."""

    @staticmethod
    def find_spec(name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        return _thread.active.find_specification(name) if _thread.active else None


class _AliasLoader:
    def __init__(self, copies: ModuleCopies) -> None:
        self._copies = copies

    def get_data(self, path: str) -> bytes:
        return Path(path).read_bytes()

    def create_module(self, specification: ModuleSpec) -> None:
        return None

    def exec_module(self, module: ModuleType) -> None:
        """The import system returns whatever replaces `module` in `sys.modules`."""
        sys.modules.pop(module.__name__, None)
        try:
            self._copies.add_alias(module.__name__)
        except BaseException:
            sys.modules[module.__name__] = module
            raise


def load_shared_copies(sources: Sources, call_key: str) -> ModuleCopies:
    """Return the copies that this process keeps of `sources`, with the top level executed.

    What the factory leaves in them may depend on its seed and arguments, the `call_key`.
    """
    candidates = _shared_copies.setdefault(sources, [])
    copies = next((each for each in candidates if each.call_key in (None, call_key)), None)
    if copies is None:
        copies = ModuleCopies(candidates[0] if candidates else None)
        copies.attach_sources(sources, f"{next(_shared_indices)}_")
    with copies.activate(is_constructing=True):
        copies.load_main()
    if copies not in candidates:
        candidates.append(copies)
    return copies


def find_plain_name(module_name: str) -> str | None:
    """Return the name by which a program imports the module, if `module_name` is that of a copy."""
    return _ANY_PREFIX.sub("", module_name) if _ANY_PREFIX.match(module_name) else None


def get_active_copies() -> ModuleCopies | None:
    return _thread.active


def get_frame_copies(frame: FrameType) -> ModuleCopies | None:
    """Return the copies whose code runs in `frame`, if it is the user's."""
    copies: ModuleCopies | None = frame.f_builtins.get(_OWNER_NAME)
    return copies


def _create_specification(name: str, location: Location) -> ModuleSpec:
    directories = None if location.directories is None else list(location.directories)
    specification = location.file and importlib.util.spec_from_file_location(name, location.file)
    specification = specification or ModuleSpec(name, None)
    specification.submodule_search_locations = directories
    return specification


@functools.cache
def _load_binary_module(name: str, location: Location) -> ModuleType:
    specification = _create_specification(name, location)
    module = sys.modules[name] = importlib.util.module_from_spec(specification)
    if specification.loader:
        specification.loader.exec_module(module)
    return module
