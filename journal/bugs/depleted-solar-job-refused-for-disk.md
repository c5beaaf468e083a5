# A solar job that ends at depleted batteries was refused for disk space

## Found by

An independent test of the memory estimate, the memory watch and the disk forecast.

## Symptom

A job of 14 versions and 2.3 MB was said to need 950 GB.

## Cause

With panels, the forecast retried every 300 s without the job's rule that stops it. It then scaled those idle months to `stop.max_versions`, and the check used that figure.

## Fix

The forecast and the job share `PowerSupply.forecast_recharge_us`. With arrivals or batteries, no check uses the extrapolated part.

## Cost

A long job with arrivals or batteries can be admitted although its later versions do not fit the disk.

## Test

`tests/experiment/test_unreached_limits.py::test_forecast_ends_when_no_panel_can_recharge_a_battery`
