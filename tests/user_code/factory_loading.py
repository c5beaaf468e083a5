"""Loads a user's function as `Factory` does, without a scenario's key and arguments."""

from orbitsplit.user_code.factories import _get_function, _load_modules


def load_factory(specification):
    """Import `"module:function"` or `"file.py:function"`. This executes the user's code."""
    return _get_function(_load_modules(specification, ""), specification)
