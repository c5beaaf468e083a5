"""Takes the snapshot of a scenario's study, factories, modules and arguments."""

import ast
import contextlib
import os
import re
import stat
from collections.abc import Iterator
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.records.permissions import read_effective_access
from orbitsplit.scenario import Scenario, list_factories
from orbitsplit.scenario.files import list_argument_strings, list_code_files
from orbitsplit.user_code import imports
from orbitsplit.user_code.external_listing import hash_samples
from orbitsplit.user_code.quoted_placeholders import find_quoted_placeholders, list_setting_strings
from orbitsplit.user_code.selection import UNREADABLE_REASON, Selection
from orbitsplit.user_code.snapshot import FileEntry, Snapshot, copy_content

_JOIN_NAMES = ("join", "joinpath", "Path")
_LISTING_CALL = re.compile(rb"\b([ir]?glob|listdir|scandir|iterdir|walk)\(")
_PATTERN = re.compile(r"[\w.-]*\*[\w.*-]*\w")


class _Modules:
    """The user's modules that the factories may import, as far as their source shows."""

    def __init__(self, scenario: Scenario, directory: Path) -> None:
        self.files: set[Path] = set()
        self.roots: set[Path] = set()  # the factories' directories, and the packages
        self.import_directories: list[str] = []  # that are not on `sys.path`
        self.literals = set(list_argument_strings(scenario))
        self.lists_directories = False
        self._directory = directory
        for source in list_factories(scenario).values():
            self._add_factory(source)

    def _add_factory(self, source: str) -> None:
        main_path, search_path = imports.get_main_path(source), imports.build_search_path(source)
        self.roots.update(filter(None, [imports.find_factory_directory(source)]))
        added_directories: list[str] = []
        pending = [main_path] if main_path else []
        names = set() if main_path else {source.partition(".")[0]}
        found_names: set[str] = set()
        visited, is_dynamic = set(), False
        while True:
            for path in pending:
                visited.add(path)
                with contextlib.suppress(OSError, SyntaxError, ValueError):  # The job reports it.
                    content = path.read_bytes()
                    literals = set(_iterate_literals(content))
                    self.literals |= literals
                    names.update(imports.parse_imported_names(content))
                    self.lists_directories |= bool(_LISTING_CALL.search(content))
                    is_dynamic |= b"import_module" in content or b"__import__" in content
                    if b"sys.path" in content or b"addsitedir" in content:
                        added_directories += self._guess_directories(
                            path, literals, b"home()" in content
                        )
            if is_dynamic:
                names.update(literal.partition(".")[0] for literal in self.literals)
            pending = []
            for name in sorted(filter(str.isidentifier, names - found_names)):
                if paths := self._add_module(name, search_path, added_directories, main_path):
                    found_names.add(name)
                    pending += set(paths) - visited
            if not pending:
                self.files |= visited
                return

    def _add_module(
        self, name: str, search_path: list[str], added: list[str], main_path: Path | None
    ) -> list[Path]:
        """Return its source files. Which of the `added` directories the code prefers is unknown."""
        paths: list[Path] = []
        for directories in (search_path, *([directory] for directory in dict.fromkeys(added))):
            location = imports.find_top_level_module(name, directories, main_path)
            if location is None or not imports.is_user_directory(location.get_parent()):
                continue
            if location.file and location.file.suffix != ".py" and location.file.is_file():
                self.files.add(location.file)  # an extension module
            if files := imports.list_module_files(location, is_named=False):
                paths += files.values()
                self.roots.update(map(Path, location.directories or ()))
                if directories is search_path and str(location.get_parent()) not in search_path:
                    self.import_directories.append(str(location.get_parent()))
        return paths

    def _guess_directories(self, path: Path, literals: set[str], names_home: bool) -> list[str]:
        """Return the directories that the module at `path` may add to `sys.path`."""
        homes = [Path(os.path.expanduser("~"))] if names_home else []
        candidates = {
            os.path.normpath(os.path.join(parent, os.path.expanduser(literal)))
            for parent in (self._directory, *path.parents[:3], *homes)
            for literal in ("", *literals)
            if "\0" not in literal
        }
        return sorted(filter(os.path.isdir, candidates - {"/", "//"}))  # Those are separators.


def find_study_directory(scenario: Scenario) -> Path:
    """A scenario that a program has built has no file, so a factory's directory takes its place."""
    if scenario.files.directory:
        return Path(scenario.files.directory).resolve()
    directories = map(imports.find_factory_directory, list_factories(scenario).values())
    return next(filter(None, directories), Path.cwd())


def capture_snapshot(scenario: Scenario, store: Path, entries: dict[str, FileEntry]) -> Snapshot:
    """Copy the files into `store`, and add them to `entries`. Those already there are not read."""
    directory = find_study_directory(scenario)
    modules, named_files = _Modules(scenario, directory), list_code_files(scenario)
    factory_paths = [path for key, path in named_files.items() if key.endswith("factory")]
    links = {
        str(path): str(path.resolve())
        for path in sorted({*factory_paths, *modules.files})
        if path.is_symlink()
    }
    modules.files.update(map(Path, links.values()))
    modules.roots.update(Path(target).parent for target in links.values())
    *search_path, working_directory = imports.list_import_directories()
    search_path = [entry for entry in search_path if imports.is_user_directory(Path(entry))]
    code_paths = {*modules.files, *filter(Path.is_file, map(Path, search_path))}  # a ZIP file
    # An external directory that contains the code gets no link in a workspace.
    linked_paths = [
        entry
        for entry in scenario.files.external
        if not any(path.is_relative_to(entry) for path in (directory, *code_paths))
    ]
    selection = Selection(
        str(directory), scenario.files.exclude, linked_paths, scenario.data.get_source_path()
    )
    for root in sorted({directory, *modules.roots}):
        selection.add_root(str(root), modules.lists_directories)
    selection.add_quoted_entries(modules.literals, {str(path.parent) for path in modules.files})
    code_paths.update(
        path for path in named_files.values() if not any(map(path.is_relative_to, linked_paths))
    )
    selection.finish(map(str, code_paths))
    selection.files -= links.keys()
    for path in sorted(selection.files - entries.keys()):
        if entry := _store_file(path, store):
            entries[path] = entry
        else:
            selection.omitted[path] = UNREADABLE_REASON
    # The copies cannot change meanwhile.
    paths = sorted(selection.files & entries.keys())
    copies = (str(store / entries[path].sha256) for path in paths if not path.endswith(".py"))
    strings = {*modules.literals, *list_setting_strings(copies)}
    code_directories = {directory, *(path.parent for path in modules.files)}
    selection.files |= links.keys()
    selection.omitted |= find_quoted_placeholders(selection, strings, code_directories)
    return Snapshot(
        directory=str(directory),
        named_files={key: str(path) for key, path in named_files.items()},
        links=links,
        import_directories=[
            *dict.fromkeys([*search_path, *modules.import_directories]),
            working_directory,
        ],
        files={path: entries[path] for path in paths},
        directories=sorted(selection.directories),
        omitted=dict(sorted(selection.omitted.items())),
        quoted_files=sorted(selection.quoted_files),
        patterns=sorted(
            {name for name in map(os.path.basename, modules.literals) if _PATTERN.fullmatch(name)}
        ),
        external=list(scenario.files.external),
        external_digests={
            path: digest for path in scenario.files.external if (digest := hash_samples(path))
        },
        private_directories=sorted(
            path for path in selection.directories if _is_more_private(path, directory)
        ),
    )


def _store_file(path: str, store: Path) -> FileEntry | None:
    """The hash is that of the copy, because a log may grow meanwhile."""
    try:
        stream = open(path, "rb")  # noqa: SIM115
    except OSError:
        return None
    with stream:
        try:
            access = read_effective_access(Path(path))
            digest = copy_content(stream, copy := store / "partial", access)
        except OSError as error:
            raise InputError(f"cannot copy {path} into the job's snapshot: {error}") from error
        status = os.fstat(stream.fileno())
    byte_count = copy.replace(store / digest).stat().st_size
    is_executable = bool(status.st_mode & stat.S_IXUSR)
    return FileEntry(digest, byte_count, is_executable, status.st_mtime_ns, not access.is_public)


def _is_more_private(path: str, study_directory: Path) -> bool:
    try:
        status, study_status = os.stat(path), study_directory.stat()
    except OSError:
        return False
    if status.st_mode & stat.S_IXOTH or study_directory.is_relative_to(path):
        return False
    lost_bits = study_status.st_mode & ~status.st_mode & (stat.S_IXGRP | stat.S_IXOTH)
    return bool(lost_bits) or status.st_gid != study_status.st_gid


def _iterate_literals(source_code: bytes) -> Iterator[str]:
    """Yield the strings, the paths that they are joined to, and that of each imported module."""
    for node in ast.walk(ast.parse(source_code)):
        if isinstance(node, ast.Constant) and isinstance(node.value, str):
            yield node.value
        elif isinstance(node, ast.JoinedStr):
            yield "".join("".join(_list_components(part)) or "{}" for part in node.values)
        elif isinstance(node, ast.Import | ast.ImportFrom):
            package = getattr(node, "module", None) or ""
            for name in (package, *(f"{package}.{alias.name}" for alias in node.names)):
                yield f"./{name.strip('.').replace('.', '/')}.py"
        elif components := _list_components(node):
            yield "/".join(components)


def _list_components(node: ast.AST) -> list[str]:
    """Return the strings of an expression such as `root / "a" / "b"` or `join(root, "a", "b")`."""
    match node:
        case ast.Constant(value=str(value)):
            return [value]
        case ast.BinOp(op=ast.Div()):
            return [*_list_components(node.left), *_list_components(node.right)]
        case ast.Call(func=ast.Name(id=name) | ast.Attribute(attr=name)) if name in _JOIN_NAMES:
            return [item for argument in node.args for item in _list_components(argument)]
    return []
