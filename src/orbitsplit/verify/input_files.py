"""Access to a job's input files, for the checks that build a part of its world again."""

import contextlib
import logging
from collections.abc import Iterator
from pathlib import Path

from orbitsplit.records.opened_files import read_input_digests
from orbitsplit.scenario import Scenario
from orbitsplit.user_code.run_inputs import RunGuard


@contextlib.contextmanager
def locate_input_files(
    scenario: Scenario, run_directory: Path, key_prefixes: tuple[str, ...]
) -> Iterator[Scenario]:
    """Yield `scenario` with the present paths of the files under `key_prefixes`, and log no warning.

    Raise InputError if one of those files has changed or is missing.
    """
    located = RunGuard(
        scenario,
        run_directory,
        read_input_digests(run_directory),
        lambda key: key.startswith(key_prefixes) and key.endswith("path"),
    ).scenario
    previous_level = logging.root.manager.disable
    logging.disable(logging.WARNING)  # The job has already warned about these files.
    try:
        yield located
    finally:
        logging.disable(previous_level)
