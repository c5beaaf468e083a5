"""Access to a job's input files, for the checks that build a part of its world again."""

import contextlib
import logging
from collections.abc import Iterator
from pathlib import Path

from orbitsplit.scenario import Scenario
from orbitsplit.scenario.files import is_code_key
from orbitsplit.user_code.stored_code import locate_named_files


@contextlib.contextmanager
def locate_input_files(
    scenario: Scenario, run_directory: Path, key_prefixes: tuple[str, ...]
) -> Iterator[Scenario]:
    """Yield `scenario` with the present paths of the files under `key_prefixes`, and log no warning.

    Raise InputError if one of those files has changed or is missing.
    """
    located = locate_named_files(
        scenario,
        run_directory,
        lambda key: key.startswith(key_prefixes) and not is_code_key(key),
    )
    previous_level = logging.root.manager.disable
    logging.disable(logging.WARNING)  # The job has already warned about these files.
    try:
        yield located
    finally:
        logging.disable(previous_level)
