"""Decides when the user's code is repeated, to find a clock or an unseeded generator in it."""

import contextlib
import signal
import sys
import time
import traceback
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FrameType

from orbitsplit.errors import InputError, JobError
from orbitsplit.learning.plugins.witnesses import discard_output

TRIAL_TIME_FRACTION = 0.01  # of a process's wall time, for the repetitions of a `RepeatedTrial`
_TRUSTED_PACKAGES = {"torch", "numpy", "orbitsplit", *sys.stdlib_module_names}
_UNREPEATABLE_NAMES = {
    *("time", "monotonic", "perf_counter", "process_time", "localtime", "gmtime", "strftime"),
    *("time_ns", "monotonic_ns", "perf_counter_ns", "process_time_ns", "now", "utcnow", "today"),
    *("default_rng", "RandomState", "SeedSequence", "PCG64", "MT19937", "Philox", "SFC64"),
    *("Random", "SystemRandom", "seed", "urandom", "secrets", "uuid1", "uuid4", "getpid"),
}


def is_in_signal_handler(frame: FrameType) -> bool:
    """Return whether a signal has interrupted the user's code, as a sampling profiler's does."""
    codes = {getattr(signal.getsignal(each), "__code__", None) for each in signal.valid_signals()}
    return any(caller.f_code in codes for caller, _ in traceback.walk_stack(frame))


class NameTracer:
    """Finds whether the user's code, or a library function that it runs, names such a source."""

    def __init__(self, known_names: Iterable[str] = ()) -> None:
        self.has_unrepeatable_name = not _UNREPEATABLE_NAMES.isdisjoint(known_names)
        self._call_counts: dict[str, int] = {}

    @contextlib.contextmanager
    def trace_call(self, method_name: str) -> Iterator[None]:
        """Enclose each call of the method. Tracing is slow, so only calls 1, 2, 4... are traced."""
        count = self._call_counts[method_name] = self._call_counts.get(method_name, 0) + 1
        if self.has_unrepeatable_name or count.bit_count() > 1:
            yield
            return
        codes: set[CodeType] = set()

        def record_code(frame: FrameType, *_: object) -> None:
            package = str(frame.f_globals.get("__name__")).partition(".")[0]
            is_new = package not in _TRUSTED_PACKAGES and frame.f_code not in codes
            if is_new and not is_in_signal_handler(frame):
                codes.add(frame.f_code)

        previous_function = sys.gettrace()
        sys.settrace(record_code)
        try:
            yield
        finally:
            sys.settrace(previous_function)
        names = (name for code in codes for name in code.co_names)
        self.has_unrepeatable_name = not _UNREPEATABLE_NAMES.isdisjoint(names)


class RepeatedTrial:
    """The trial round of a job's start, which must give the same bytes at any later time.

    Two calls in a row are on the same side of a deadline, so only this finds one.
    """

    def __init__(self, compute_digest: Callable[[], bytes], factory_keys: Iterable[str]) -> None:
        self._compute_digest, self._subject = compute_digest, " or ".join(factory_keys)
        self._expected_digest = compute_digest()
        self._next_time_s = 0.0

    def repeat_if_due(self) -> None:
        if time.monotonic() >= self._next_time_s:
            self.repeat_round()

    def repeat_round(self) -> None:
        """Raise JobError if the result has changed."""
        started_s = time.monotonic()
        try:
            with discard_output():
                digest = self._compute_digest()
        except InputError as error:
            raise JobError(str(error)) from error
        if digest != self._expected_digest:
            raise describe_changed_result(self._subject, "the trial round")
        self._next_time_s = started_s + (time.monotonic() - started_s) / TRIAL_TIME_FRACTION


def describe_changed_result(factory_key: str, computation: str) -> JobError:
    return JobError(
        f"{factory_key}: {computation} gave two results, at the job's start and now. The code "
        "must not depend on the wall time, or on a file or an installed package's state that "
        "changes; count steps or versions instead (docs/reference/extending.md)"
    )
