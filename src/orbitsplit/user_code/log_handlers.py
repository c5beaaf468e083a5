"""Loggers outlive the copies of a plug-in's modules, each of which may add the same handler."""

import contextlib
import logging
import weakref
from collections.abc import Iterator

_Handlers = set[tuple[logging.Logger, logging.Handler]]
_added_handlers = weakref.WeakKeyDictionary[object, _Handlers]()  # by factory
_known_handlers = weakref.WeakKeyDictionary[object, _Handlers]()  # after its last call


@contextlib.contextmanager
def remove_duplicate_handlers(factory: object) -> Iterator[None]:
    """Remove each handler that the block adds to a logger which still has an equivalent one.

    That has the same class and level, and the same file unless it is from an earlier call of `factory`.
    Also remove the repeated handlers that methods have added since that call.
    """
    if factory in _known_handlers:
        _remove_repeated_handlers(_list_handlers() - _known_handlers[factory])
    previous_handlers = _list_handlers()
    try:
        yield
    finally:
        handlers = _list_handlers()
        kept_keys = {
            (logger, _describe_handler(handler)) for logger, handler in handlers & previous_handlers
        }
        own_handlers = _added_handlers[factory] = _added_handlers.get(factory, set()) & handlers
        own_keys = {(logger, _describe_handler(handler)[:2]) for logger, handler in own_handlers}
        for logger, handler in handlers - previous_handlers:
            key = _describe_handler(handler)
            if key[2] and ((logger, key) in kept_keys or (logger, key[:2]) in own_keys):
                logger.removeHandler(handler)
                handler.close()
            else:
                own_handlers.add((logger, handler))
        _known_handlers[factory] = handlers


def _remove_repeated_handlers(handlers: _Handlers) -> None:
    for logger, handler in handlers:
        key, earlier = _describe_handler(handler), logger.handlers[: logger.handlers.index(handler)]
        if key[2] and key in map(_describe_handler, earlier):
            logger.removeHandler(handler)
            handler.close()


def _list_handlers() -> _Handlers:
    return {
        (logger, handler)
        for logger in [logging.root, *logging.root.manager.loggerDict.values()]
        if isinstance(logger, logging.Logger)
        for handler in logger.handlers
    }


def _describe_handler(handler: logging.Handler) -> tuple[str, int, str]:
    """Return its class name, its level, and the name of its file if it has one."""
    stream = getattr(handler, "stream", None)
    file_name = getattr(handler, "baseFilename", getattr(stream, "name", None))
    return type(handler).__qualname__, handler.level, str(file_name or "")
