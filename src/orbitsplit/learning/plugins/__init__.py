"""The user's algorithm and codecs, as docs/reference/extending.md specifies them."""
