"""A `links.rate_factory` whose rates fall with the square of the range."""

import numpy as np


class RangeRates:
    def __init__(self, nominal_kbit_s, min_elevation_deg=0, has_outages=False):
        self.nominal_kbit_s = nominal_kbit_s  # by tier
        self.min_elevation_deg = min_elevation_deg
        self.has_outages = has_outages

    def compute_rate_kbit_s(self, tier, range_km, elevation_deg, time_s):
        if tier not in self.nominal_kbit_s:
            return None
        if tier == "crosslink":
            return self.nominal_kbit_s[tier] * (5000 / np.maximum(range_km, 2500)) ** 2
        is_closed = elevation_deg < self.min_elevation_deg
        if self.has_outages:
            is_closed |= time_s % 1100 > 1000
        return np.where(is_closed, 0, self.nominal_kbit_s[tier] * (1200 / range_km) ** 2)
