"""Link rates from Friis's transmission equation and Shannon's capacity.

[links]
rate_factory = "link_budget.py:LinkBudget"
rate_arguments = { margin_db = 6 }
"""

from typing import NamedTuple

import numpy as np

LIGHT_SPEED_M_S = 299_792_458
BOLTZMANN_J_K = 1.380649e-23


class Radio(NamedTuple):
    frequency_hz: float
    bandwidth_hz: float
    transmit_power_w: float
    antenna_gain_db: float  # of both antennas together
    noise_temperature_k: float


# Illustrative values, which give about the default rates at a typical range.
RADIOS = {
    "relay_uplink": Radio(2.0e9, 100e3, 2, 20, 500),
    "relay_downlink": Radio(2.2e9, 400e3, 5, 20, 300),
    "station_uplink": Radio(2.1e9, 250e3, 5, 26, 500),
    "station_downlink": Radio(8.2e9, 3e6, 2, 44, 200),
    "crosslink": Radio(26e9, 5e6, 2, 64, 600),
}


class LinkBudget:
    """A link closes while its signal-to-noise ratio, less `margin_db`, is below `min_snr_db`."""

    def __init__(self, margin_db: float = 3, zenith_loss_db: float = 0.2, min_snr_db: float = -3):
        self.margin_db = margin_db
        self.zenith_loss_db = zenith_loss_db
        self.min_snr_db = min_snr_db

    def compute_rate_kbit_s(self, tier, range_km, elevation_deg, time_s):
        radio = RADIOS[tier]
        wavelength_m = LIGHT_SPEED_M_S / radio.frequency_hz
        path_gain = (wavelength_m / (4 * np.pi * 1000 * np.maximum(range_km, 1))) ** 2  # Friis
        noise_w = BOLTZMANN_J_K * radio.noise_temperature_k * radio.bandwidth_hz
        snr_db = 10 * np.log10(radio.transmit_power_w * path_gain / noise_w)
        snr_db += radio.antenna_gain_db - self.margin_db
        if tier != "crosslink":  # The path through a flat atmosphere is longer at a low elevation.
            snr_db -= self.zenith_loss_db / np.sin(np.radians(np.maximum(elevation_deg, 5)))
        kbit_s = radio.bandwidth_hz * np.log2(1 + 10 ** (snr_db / 10)) / 1000  # Shannon
        return np.where(snr_db < self.min_snr_db, 0, kbit_s)
