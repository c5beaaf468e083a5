"""Admits only workers that round like the sweep's first one, apart from the type of their CPU."""

from orbitsplit.backends.build_identity import describe_platform
from orbitsplit.errors import InputError
from orbitsplit.records.machine import Platform


def describe_own_platform(expected: Platform | None, location: str) -> Platform:
    """Return this machine's, limited to the `expected` instruction set, or raise InputError."""
    expected = expected or Platform()
    own = describe_platform(expected.instruction_set)
    if expected.instruction_set not in ("", own.instruction_set):
        raise InputError(
            f"cannot join {location}: it is computed with the instruction set "
            f'"{expected.instruction_set}", and this machine has "{own.instruction_set}". For a mixed '
            "cluster, start a sweep with the runtime.instruction_set of its oldest machine."
        )
    if expected.libraries not in ("", own.libraries):
        raise InputError(
            f"cannot join {location}: it is computed with {expected.libraries}, and this "
            f"command has {own.libraries}. Install those, or continue it on one machine."
        )
    return own
