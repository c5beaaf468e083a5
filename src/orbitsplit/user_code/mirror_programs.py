"""Makes common programs follow a mirror's links, which stand for regular files."""

import os
import shlex
import shutil
from pathlib import Path

_DIRECTORY_SUFFIX = ".orbitsplit-programs"
_OPTIONS = dict.fromkeys(("bzip2", "gzip", "xz", "zstd"), "--force") | {"sed": "--follow-symlinks"}
# With `--stdout` or `--test`, a compressor follows links, and `--force` would accept invalid input.
_SCRIPT = """#!/bin/sh
option=
for word; do
    case $word in --stdout | --test | -[ct]* | -[!-]*[ct]*) exec {program} "$@" ;; esac
    [ -L "$word" ] && option={option}
done
exec {program} $option "$@"
"""


def install_wrappers(root: str) -> None:
    """Set `PATH` and `TAR_OPTIONS`, so that the commands in scripts are covered too."""
    os.makedirs(directory := root + _DIRECTORY_SUFFIX, exist_ok=True)
    entries = [entry for entry in os.get_exec_path() if not entry.endswith(_DIRECTORY_SUFFIX)]
    for name, option in _OPTIONS.items():
        if program := shutil.which(name, path=os.pathsep.join(entries)):
            staged_path = Path(directory, f"{name}.{os.getpid()}")  # Jobs share a mirror.
            staged_path.write_text(_SCRIPT.format(program=shlex.quote(program), option=option))
            staged_path.chmod(0o700)
            staged_path.replace(Path(directory, name))
    os.environ["PATH"] = os.pathsep.join([directory, *entries])
    os.environ["TAR_OPTIONS"] = f"--dereference {os.environ.get('TAR_OPTIONS', '')}"
