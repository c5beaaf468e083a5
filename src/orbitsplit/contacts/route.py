"""The result of a route search."""

import msgspec


class Route(msgspec.Struct, frozen=True, gc=False):
    """`hops` excludes the source and ends in the destination.

    `valid_until_us` is the latest start at which the message still fits in the same contacts
    without waiting. For a route that waits for a contact to open, it is the time of the query.
    """

    hops: tuple[int, ...]
    departure_us: int
    arrival_us: int
    valid_until_us: int
