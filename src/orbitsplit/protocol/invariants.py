"""Checks of the protocol's own state. Unlike `assert`, they stay on under `python -O`."""


class InvariantError(RuntimeError):
    """A node reached a state that the protocol excludes. This is a defect of the program."""


def check_invariant(condition: bool, violation: str) -> None:
    """Raise InvariantError with the message `violation` unless `condition` holds."""
    if not condition:
        raise InvariantError(violation)
