# Opus audio always counted as 48 kHz

## Symptom

`predict` named a wrong species in 39 of 39 clips of 8 kHz Opus, and skipped the same audio as WAV.

## Cause

The check used the decoder's output rate, which is fixed for Opus. The later parts of a joined file were not checked either.

## Fix

The rate is the lowest of any part's, and is checked again after the last clip. For Opus it is the lower of the header's input rate and the widest packet's.

Neither alone suffices. On white noise, the frequency below which 99.9% of the power lies:

| Encoding | Header, Hz | Packets, Hz | Power ends at, Hz |
|---|---|---|---|
| 12 kHz in Ogg | 12,000 | 16,000 | 6,034 |
| 8 kHz in MPEG-TS | 48,000 | 8,000 | 4,045 |
| 48 kHz at 8 kbit/s | 48,000 | 8,000 | 4,467 |

Measuring the spectrum instead was rejected: a frog without sound above 3.8 kHz would be refused too. So audio that was resampled
upwards, or low-passed by MP3 or AAC (14.5 kHz at 24 kbit/s), is not detected by `predict`. The import [warns of it](../untracked-inputs.md).

## Test

`tests/inference/test_recorded_sample_rates.py`
