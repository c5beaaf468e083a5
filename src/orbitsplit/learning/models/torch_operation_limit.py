"""Ends a pass whose loop does not converge. Unlike a timeout, it does not depend on the machine."""

import contextlib
import sys
from collections.abc import Iterator
from types import FrameType
from typing import Any

from orbitsplit.learning.models.torch_dispatch import EagerDispatchMode, set_compiler_stance
from orbitsplit.learning.models.torch_state import is_library


class OperationLimitExceeded(BaseException):
    """It is no `Exception`, which a layer's loop may catch."""


class OperationCounter(EagerDispatchMode):  # type: ignore[no-untyped-call]
    """Counts the executed lines of the user's files, and PyTorch's operators, also in TorchScript."""

    supports_higher_order_operators = True

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        return True

    def __init__(self, max_operation_count: int) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.operation_count, self._max_operation_count = 0, max_operation_count

    @contextlib.contextmanager
    def limit_operations(self) -> Iterator[None]:
        """Raise `OperationLimitExceeded` in the enclosed code after `max_operation_count`."""
        with set_compiler_stance(stance="force_eager"), self, contextlib.ExitStack() as stack:
            stack.callback(sys.settrace, sys.gettrace())
            sys.settrace(self._trace_call)
            yield

    def __torch_dispatch__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        self._count_operation()
        return function(*arguments, **(keywords or {}))

    def _trace_call(self, frame: FrameType, *_: object) -> Any:
        """Omit libraries, whose first call in a process may import or compile much code."""
        is_installed = "-packages/" in frame.f_code.co_filename
        is_omitted = is_installed or is_library(str(frame.f_globals.get("__name__")))
        return None if is_omitted else self._trace_line

    def _trace_line(self, frame: FrameType, event: str, _: object) -> Any:
        if event == "line":
            self._count_operation()
        return self._trace_line

    def _count_operation(self) -> None:
        self.operation_count += 1
        if self.operation_count > self._max_operation_count:
            self._max_operation_count *= 2  # The layer's `finally` clauses must complete.
            raise OperationLimitExceeded
