"""The base class of all scenario tables."""

import datetime
from typing import Annotated, Any

import msgspec
from msgspec import Meta

# msgspec accepts no bound on `T | None`, so an optional field bounds `T` through an alias.
PositiveInteger = Annotated[int, Meta(ge=1)]
PositiveFloat = Annotated[float, Meta(gt=0)]
Fraction = Annotated[float, Meta(ge=0, le=1)]
PositiveFraction = Annotated[float, Meta(gt=0, le=1)]
LossFraction = Annotated[float, Meta(ge=0, lt=1)]
Arguments = Annotated[
    dict[str, Any] | None,
    Meta(description="[Keyword arguments](extending.md#arguments) of the factory above."),
]


class Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A TOML table. Each field is `Annotated` with a `msgspec.Meta` that holds its description.

    A key named `path` or `*_path` is a file, and a key named `factory` or `*_factory` is
    `"module:function"` or `"file.py:function"`; loading makes both kinds of file absolute.
    """


def convert_to_utc(time: datetime.datetime) -> datetime.datetime:
    """A time without an offset is UTC."""
    return time.astimezone(datetime.UTC) if time.tzinfo else time.replace(tzinfo=datetime.UTC)
