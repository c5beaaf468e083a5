"""Measures the memory that Python and NumPy allocate."""

import tracemalloc


def measure_peak_bytes(function, *arguments):
    """Return the peak of the bytes that `function(*arguments)` has allocated and not freed."""
    tracemalloc.start()
    try:
        function(*arguments)
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
