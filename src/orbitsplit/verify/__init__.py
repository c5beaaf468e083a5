"""The checker of promises P1 to P5 and F1 to F3. It imports no protocol or runtime code."""

from orbitsplit.verify.checker import verify_path, verify_run, verify_sweep
from orbitsplit.verify.verdict import Check, SweepVerdict, Verdict

__all__ = ["Check", "SweepVerdict", "Verdict", "verify_path", "verify_run", "verify_sweep"]
