# Decoding audio, and sounds outside the frequency range

## The decoder

libsndfile trusts a file's length header. It read 7.3 s of a 20 s MP3 without one and counted the file
as loaded, and it refused a cut FLAC and a WAV whose header was never finalised.

The reference is the `ffmpeg` 9.0.2 program. We encoded 4 s of noise with 17 codec settings, and
damaged each file in up to 11 ways: written to a pipe, cut at either end, joined to itself or to
another rate and channel count, padded, or overwritten in the middle. That gave 188 files.

| Decoder | Files whose length differs from ffmpeg's by over 5 ms |
|---|---|
| libsndfile, with the former list of suffixes | 124, including every format that it does not read |
| PyAV, ending only at `InvalidDataError` and `EOFError` | 6 |
| PyAV, ending at any demuxer error other than an I/O error | 2 (joined FLAC files of two rates, 6 ms longer) |

The second row was a wrong guess: a chained Ogg file whose channels change raises "not yet
implemented", where `ffmpeg` keeps what it has read. There is no repair code: a packet that does not
decode is skipped, as `ffmpeg` does. Calling the program would have needed a system package.

On nine field recordings the clips are the same as before, but for 3 of 180,224 values that differ by
1. One import of them took 2.0 s of CPU time against 0.8 s, in single runs on a loaded machine; we did
not optimise it.

Channels are combined by their power in each bin. Any fixed mix of samples cancels some phase, and
the loudest channel alone drops a call that is on another.

## The frequency range

A clip is scaled to its own peak, so the noise under a 45 kHz call filled the picture. A limit on the
fraction of energy in the range was not tried: wind and hum often hold most of a good recording's
energy. The test asks instead whether there is a distinct sound outside the range and none inside.

The first version failed in both directions:

- It loaded the bat call. The call's abrupt edge is a click in every band, and the click was compared
  with the call's power above its median, which is nearly 0 for a steady tone. It is now also
  compared with the call's whole power.
- It skipped two of three real bush-cricket recordings. Their song peaks near 18 kHz and falls into
  the range without a local peak there. A sound now counts if the outermost band is within 20 dB.

All 140 one-second segments of the nine field recordings load. The thresholds were chosen on those
and on the synthetic cases of `tests/data/test_spectrogram.py`; no real bat recording was available.
