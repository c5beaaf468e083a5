"""Which paths outside a workspace the factories' code may read."""

import contextlib
import os
import re
import site
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

from orbitsplit.user_code.imports import list_library_directories

_SYSTEM_DIRECTORIES = (
    *("/bin", "/sbin", "/lib", "/lib32", "/lib64", "/usr", "/opt", "/etc", "/proc", "/sys", "/dev"),
    *("/run", "/var/run", "/var/cache", "/var/lib", "/nix", "/gnu", "/snap", "/cvmfs"),
)
_REMOVABLE_MEDIA_DIRECTORY = "/run/media"
_HOME_ENTRIES = (
    *(".cache", ".config", ".local", ".fonts", ".fontconfig", ".fonts.conf", ".matplotlib"),
    *(".keras", ".torch", ".triton", ".nv", ".gitconfig", ".terminfo"),
)
# In a directory of caches: the entries that are often symbolic links to a larger disk
_CACHE_PATTERNS = ("*", "hub/*", "torch/*", "torch/hub/*", "huggingface/*")
_CACHE_VARIABLE = re.compile(
    "(HF|HUGGINGFACE|TRANSFORMERS|SENTENCE_TRANSFORMERS|PYTORCH|TORCH|TORCHINDUCTOR|TRITON|KERAS|"
    r"TFHUB|KAGGLEHUB|LIBROSA|NUMBA)_\w*(CACHE|HOME|DIR)|XDG_CACHE_HOME|MPLCONFIGDIR"
)
# Their values are paths of programs or of settings.
_PATH_VARIABLES = (
    *("PATH", "LD_LIBRARY_PATH", "LD_PRELOAD", "SSL_CERT_FILE", "SSL_CERT_DIR", "CURL_CA_BUNDLE"),
    *("XDG_CONFIG_HOME", "XDG_DATA_HOME", "REQUESTS_CA_BUNDLE", "PYTHONPYCACHEPREFIX"),
    *("HF_TOKEN_PATH", "CUDA_CACHE_PATH"),
)


def create_cache_directories() -> None:
    """Landlock can permit only a directory that exists, and a library creates its cache on demand."""
    for directory in _list_cache_directories():
        with contextlib.suppress(OSError):  # The library reports it, if it needs the cache.
            os.makedirs(os.path.realpath(directory), exist_ok=True)


def _list_cache_directories() -> list[Path]:
    values = [value for name, value in os.environ.items() if _CACHE_VARIABLE.fullmatch(name)]
    paths = (os.path.expanduser(os.path.expandvars(value)) for value in ("~/.cache", *values))
    return [Path(path) for path in paths if os.path.isabs(path)]


def _list_link_targets(library_directory: str) -> Iterator[str]:
    """Yield the trees to which an installer has linked packages, or their files as uv does."""
    for entry in _list_entries(library_directory):
        if entry.is_symlink():
            yield entry.path
        elif link := _find_first_link(entry.path):
            target, name = os.path.realpath(link), link.removeprefix(library_directory)
            # The target's tree has the link's layout, and with metadata it is one distribution.
            root = target.removesuffix(name)
            is_whole = root == target or entry.name.endswith(".dist-info")
            yield root if is_whole else os.path.join(root, entry.name)


def _find_first_link(directory: str) -> str | None:
    """Only a directory without files, such as a namespace package, is searched further."""
    entries = [entry for entry in _list_entries(directory) if entry.name != "__pycache__"]
    links: Iterable[str | None] = [entry.path for entry in entries if entry.is_symlink()]
    if not links and all(entry.is_dir() for entry in entries):
        links = (_find_first_link(entry.path) for entry in entries)
    return next(filter(None, links), None)


def _list_entries(directory: str) -> list[os.DirEntry[str]]:
    try:
        return list(os.scandir(directory))
    except OSError:
        return []


def list_software_paths() -> list[str]:
    """Return the trees of the system, of installed software, and of its caches and settings."""
    package_directory, home = Path(__file__).parents[1], Path(os.path.expanduser("~"))
    paths = [*_SYSTEM_DIRECTORIES, sys.prefix, sys.base_prefix, site.getusersitepackages()]
    paths += [*list_library_directories(), os.path.realpath(sys.executable)]
    paths += map(str, [package_directory, *package_directory.parent.glob("*.egg-info")])
    if customization_file := getattr(sys.modules.get("sitecustomize"), "__file__", None):
        paths.append(os.path.dirname(customization_file))
    paths += (str(home / name) for name in _HOME_ENTRIES)
    for directory in list_library_directories():
        paths += _list_link_targets(directory)
    for cache in _list_cache_directories():
        paths.append(str(cache))
        with contextlib.suppress(OSError):
            for pattern in _CACHE_PATTERNS:
                paths += map(str, filter(Path.is_symlink, cache.glob(pattern)))
    for name in _PATH_VARIABLES:
        for path in map(Path, filter(os.path.isabs, os.environ.get(name, "").split(os.pathsep))):
            siblings = ("lib", "lib64", "libexec", "share") if path.name == "bin" else ()
            paths += [str(path), *(str(path.with_name(sibling)) for sibling in siblings)]
    return paths


class ReadPolicy:
    """The rule of a path's nearest ancestor applies, because a study may be under /usr or /opt."""

    def __init__(self, study_directory: str, other_paths: Iterable[str]) -> None:
        self._rules: dict[str, bool] = {}
        self.permit_paths(list_software_paths())
        self._rules |= {study_directory: False, _REMOVABLE_MEDIA_DIRECTORY: False}
        self.permit_paths(other_paths)

    def permit_paths(self, paths: Iterable[str]) -> None:
        for path in paths:
            self._rules[path] = self._rules[os.path.realpath(path)] = True

    def list_permitted_paths(self) -> list[str]:
        return [path for path, is_permitted in self._rules.items() if is_permitted]

    def is_permitted(self, path: str) -> bool:
        """Libraries look for hidden settings in many places, and accept their absence."""
        is_probe = "/." in path and not os.path.lexists(path)
        return self._find_rule(path) or is_probe or self._find_rule(os.path.realpath(path))

    def _find_rule(self, path: str) -> bool:
        while path not in self._rules and path != os.path.dirname(path):
            path = os.path.dirname(path)
        return self._rules.get(path, False)
