"""Loggers outlive the copies of a plug-in's modules, each of which may add the same handler."""

import contextlib
import logging
from collections.abc import Iterator


@contextlib.contextmanager
def remove_duplicate_handlers() -> Iterator[None]:
    """Remove each handler that the block adds to a logger which still has an equivalent one."""
    previous_handlers = _list_handlers()
    try:
        yield
    finally:
        handlers = _list_handlers()
        kept_keys = {
            (logger, _describe_handler(handler)) for logger, handler in handlers & previous_handlers
        }
        for logger, handler in handlers - previous_handlers:
            if (key := _describe_handler(handler)) and (logger, key) in kept_keys:
                logger.removeHandler(handler)
                handler.close()


def _list_handlers() -> set[tuple[logging.Logger, logging.Handler]]:
    return {
        (logger, handler)
        for logger in [logging.root, *logging.root.manager.loggerDict.values()]
        if isinstance(logger, logging.Logger)
        for handler in logger.handlers
    }


def _describe_handler(handler: logging.Handler) -> tuple[str, int, str] | None:
    """Return its class name, level and file name, or None if it writes to no named file."""
    stream = getattr(handler, "stream", None)
    file_name = getattr(handler, "baseFilename", getattr(stream, "name", None))
    return (type(handler).__qualname__, handler.level, str(file_name)) if file_name else None
