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

## Damaged frames and misleading headers

Skipping a packet that does not decode, as `ffmpeg` does, shifted every later segment of an index. With a
twelfth of a 12 s file overwritten, by zeros or by random bytes:

| Format | Decoded | Decoder errors | Timestamps after the damage |
|---|---|---|---|
| FLAC | 10.9 s | none | right; the frames in the damaged packet have none |
| Ogg Opus, WebM | 10.0 s | none | right |
| Ogg Vorbis | 2.0 s | a parse error ended the file | right, if demuxing continues |
| MP4 (AAC, ALAC) | 10.9 s | 12 to 45 | right |
| Raw AAC | 11.0 s | 1 to 3 | counted from the packets found, so wrong |

So errors alone miss the damage, and timestamps alone are wrong for raw streams. Skipping every segment after
any damage would be safe, but discards hours of a field recording for one bad sector. Where the container has
timestamps, silence fills the gap; elsewhere later segments are skipped.

A wrong guess: that gaps between packets' byte positions measure the loss in raw AAC. The positions count only
the bytes that the demuxer passes on, so any failed packet there makes the later times unknown.

FFmpeg selects a WAV codec by the valid bits: 24 in 32 became floats, and 16 in 24 became 16-bit samples. No
option overrides that, so `wav_header.py` reads the format chunk and names the decoder.
