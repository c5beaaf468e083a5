"""The object of `links.rate_factory`, whose results are checked."""

from typing import Any, NoReturn

import numpy as np

from orbitsplit.contacts.sources import compute_cache_key
from orbitsplit.errors import InputError, format_user_error
from orbitsplit.fleet.geodesy import FloatArray
from orbitsplit.scenario.sections.network import MIN_KBIT_S, Links
from orbitsplit.user_code.factories import Factory
from orbitsplit.user_code.module_copies import ModuleCopies
from orbitsplit.user_code.workspace import get_workspace, watch_call

METHOD_NAME = "compute_rate_kbit_s"
# The last bits of `log` and `pow` depend on the instruction set, and all machines need one plan.
SIGNIFICANT_DIGIT_COUNT = 6
WITNESS_ROW_COUNT = 64
WITNESS_TOLERANCE = 1e-4


class RateModel:
    """A second object repeats a sample of each call, so that state or randomness ends the job.

    Each process can compute any block of the plan, so a rate may depend only on its own row.
    """

    def __init__(self, links: Links) -> None:
        factory = Factory("links.rate_factory", str(links.rate_factory), links.rate_arguments)
        self._description = factory.description
        self._model, self._witness = (
            factory.create_isolated_object(ModuleCopies()) for _ in range(2)
        )
        if not callable(getattr(self._model, METHOD_NAME, None)):
            raise InputError(f"{self._description} returned an object without {METHOD_NAME}()")
        workspace = get_workspace()  # Jobs of one cache directory can have different snapshots.
        files = workspace.snapshot.files if workspace else {}
        self.digest = compute_cache_key(
            (links.rate_factory, links.rate_arguments, factory.modules.sources.digests),
            sorted((path, entry.sha256) for path, entry in files.items()),
        )

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"{self._description} cannot be sent to a process that jobs share")

    def compute_rates_kbit_s(
        self, tier: str, range_km: FloatArray, elevation_deg: FloatArray, time_s: FloatArray
    ) -> FloatArray | None:
        """Return a rate for each row, which is 0 for a closed link, or None for the tier's own."""
        columns = (range_km, elevation_deg, time_s)
        rates = self._call_model(self._model, tier, *columns)
        sample = slice(None, None, len(time_s) // WITNESS_ROW_COUNT + 1)
        repeated = self._call_model(self._witness, tier, *(column[sample] for column in columns))
        if rates is None and repeated is None:
            return None
        is_equal = np.zeros(1, bool)
        if rates is not None and repeated is not None:
            is_equal = np.isclose(rates[sample], repeated, WITNESS_TOLERANCE, MIN_KBIT_S)
        if rates is None or not is_equal.all():
            outcome = (
                "returned two different results; a rate must depend only on the tier and on its "
                "own range_km, elevation_deg and time_s"
            )
            raise self._describe_failure(tier, time_s[sample][is_equal.argmin()], outcome)
        exponents = np.floor(np.log10(rates.clip(min=MIN_KBIT_S))).astype(np.int64)
        scales = 10 ** (SIGNIFICANT_DIGIT_COUNT - 1 - exponents).clip(min=0)
        return np.where(rates < MIN_KBIT_S, 0, np.rint(rates * scales) / scales)

    def _call_model(self, model: Any, tier: str, *columns: FloatArray) -> FloatArray | None:
        time_s = columns[-1]
        try:
            with watch_call():
                result = getattr(model, METHOD_NAME)(tier, *(column.copy() for column in columns))
                if result is None:
                    return None
                rates = np.asarray(np.ma.filled(result, np.nan))
        except (Exception, SystemExit) as error:
            outcome = f"raised {format_user_error(error)}"
            raise self._describe_failure(tier, time_s.min(), outcome) from error
        if rates.dtype.kind not in "fiu" or rates.shape not in ((), time_s.shape):
            outcome = (
                f"returned {rates.dtype} values of shape {rates.shape}; expected None, a number, "
                f"or numbers of the shape {time_s.shape} of its arguments"
            )
            raise self._describe_failure(tier, time_s.min(), outcome)
        rates = np.broadcast_to(rates.astype(np.float64), time_s.shape)
        if (is_invalid := ~np.isfinite(rates) | (rates < 0)).any():
            row = np.where(is_invalid, time_s, np.inf).argmin()
            outcome = (
                f"returned {rates[row]:g} for range_km = {columns[0][row]:.1f} and elevation_deg = "
                f"{columns[1][row]:.1f}; a rate must be finite and not negative"
            )
            raise self._describe_failure(tier, time_s[row], outcome)
        return rates

    def _describe_failure(self, tier: str, time_s: float, outcome: str) -> InputError:
        return InputError(
            f"{self._description}: with tier = {tier!r} at time_s = {time_s:.10g}, "
            f"{METHOD_NAME} {outcome}"
        )
