"""The base class of all scenario tables."""

import msgspec


class Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A TOML table. Each field is `Annotated` with a `msgspec.Meta` that holds its description.

    A key named `path` or `*_path` is a file, and a key named `factory` or `*_factory` is
    `"module:function"` or `"file.py:function"`; loading makes both kinds of file absolute.
    """
