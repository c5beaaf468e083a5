"""Decodes an audio file with FFmpeg's libraries, with silence in place of lost frames."""

import contextlib
import itertools
import math
from collections.abc import Iterator
from pathlib import Path
from typing import cast

import av
import numpy as np
from numpy.typing import NDArray

from orbitsplit.data.opus import get_opus_rate_hz
from orbitsplit.data.timeline import MAX_SHIFT_S, Timeline
from orbitsplit.data.wav_header import read_wav_header
from orbitsplit.errors import InputError

_BLOCK_SAMPLE_COUNT = 2**16
_MAX_PARSE_ERROR_COUNT = 100  # in succession
_MAX_UNREAD_FRACTION = 0.1
_MIN_PART_DURATION_S = 0.5  # of a joined file. A damaged frame can state any rate.
# These demuxers read timestamps from the file. The others count the packets that they find.
_TIMESTAMPED_FORMATS = {"flac", "ogg", "mov", "matroska", "asf", "wv", "mpegts"}


def decode_blocks(path: Path, timeline: Timeline) -> Iterator[tuple[int, NDArray[np.float64]]]:
    """Yield the sample rate in hertz and channels x samples, for each block of the file.

    Joined files are resampled to their first rate, but keep their channels, so the number of
    channels can change. `timeline` records the file's flaws.
    Raise `InputError`, without the file's name, if there is no audio.
    """
    sample_rate_hz = 0
    for (_, _, rate_hz), frames in itertools.groupby(
        _decode_frames(path, timeline), _get_frame_format
    ):
        sample_rate_hz, sample_count = sample_rate_hz or rate_hz, 0
        resampler = av.AudioResampler(
            "dbl", rate=sample_rate_hz, frame_size=_BLOCK_SAMPLE_COUNT, threads=1
        )
        try:
            for frame in itertools.chain(frames, [None]):
                for block in resampler.resample(frame):
                    samples = np.asarray(block.to_ndarray(), np.float64)
                    sample_count += block.samples
                    yield sample_rate_hz, samples.reshape(block.samples, -1).T
        except av.FFmpegError as error:
            raise InputError(f"cannot be decoded: {error.strerror}") from error
        if sample_count > _MIN_PART_DURATION_S * sample_rate_hz:
            timeline.sample_rates_hz.add(rate_hz)


def has_audio(path: Path) -> bool:
    with contextlib.suppress(OSError, InputError):
        return path.is_file() and next(_decode_frames(path, Timeline()), None) is not None
    return False


def measure_duration_s(path: Path) -> float | None:
    """Return None if the file cannot be decoded. A header's length may be wrong."""
    with contextlib.suppress(OSError, InputError):
        if path.is_file():
            blocks = decode_blocks(path, Timeline())
            return round(sum(block.shape[1] / rate_hz for rate_hz, block in blocks), 9)
    return None


def _get_frame_format(frame: av.AudioFrame) -> tuple[str, str, int]:
    return frame.format.name, frame.layout.name, frame.sample_rate


def _decode_frames(path: Path, timeline: Timeline) -> Iterator[av.AudioFrame]:
    try:
        yield from _decode_file(path, timeline)
    except OSError as error:
        raise InputError(f"cannot be read: {error.strerror}") from error


def _decode_file(path: Path, timeline: Timeline) -> Iterator[av.AudioFrame]:
    header = read_wav_header(path)
    # The whitelist keeps a playlist from opening network addresses.
    options = {"protocol_whitelist": "file"}
    if header.is_wav:
        # FFmpeg searches 32 packets of 16-bit samples for a compressed stream, which takes 11 ms.
        options["max_probe_packets"] = "2"
    if header.is_length_short:
        options["ignore_length"] = "1"
        timeline.length_warning = "has samples after the length in its header; they are loaded"
    try:
        container = av.open(path, container_options=options)
    except av.FFmpegError as error:
        raise InputError(f"cannot be decoded: {error.strerror}") from error
    with container:
        stream = container.streams.best("audio")
        if not isinstance(stream, av.AudioStream) or stream.codec_context is None:
            raise InputError("cannot be decoded: it has no audio stream of a known codec")
        decoder = stream.codec_context
        if header.codec_name is not None:
            decoder = cast(av.AudioCodecContext, av.CodecContext.create(header.codec_name, "r"))
            decoder.sample_rate, decoder.layout = (
                stream.codec_context.sample_rate,
                stream.codec_context.layout,
            )
        yield from _decode_stream(container, stream, decoder, timeline)
    if timeline.position_s == 0:
        raise InputError("cannot be decoded: it has no valid audio frame")


def _decode_stream(
    container: av.container.InputContainer,
    stream: av.AudioStream,
    decoder: av.AudioCodecContext,
    timeline: Timeline,
) -> Iterator[av.AudioFrame]:
    """Skip the packets that do not decode. Without timestamps, their bytes measure the loss."""
    format_name = container.format.name.partition(",")[0]
    time_base = stream.time_base if format_name in _TIMESTAMPED_FORMATS else None
    start_s = float((stream.start_time or 0) * (time_base or 0))
    if format_name in ("flac", "ogg") and start_s > MAX_SHIFT_S:
        timeline.mark_times_unknown()  # The first frames are either lost or cut off.
    lost_byte_count, decoded_byte_count, end_offset, opus_rate_hz = 0.0, 0, 0, 0
    for packet in _read_packets(container, stream, timeline):
        try:
            frames, is_decoded = decoder.decode(packet), True
        except av.FFmpegError:
            frames, is_decoded = [], False
            if timeline.origin_s is None:  # Otherwise, the first frame's timestamp is the origin.
                timeline.origin_s = start_s
        if packet is not None:
            lost_byte_count += _count_lost_bytes(format_name, packet, is_decoded)
            decoded_byte_count += packet.size if frames else 0
            end_offset = (packet.pos or end_offset) + packet.size
            if frames and "opus" in decoder.name:
                rate_hz = get_opus_rate_hz(decoder.extradata or b"", bytes(packet)[0])
                opus_rate_hz = max(opus_rate_hz, rate_hz)  # An encoder narrows quiet packets.
        for frame in frames:
            duration_s, timestamp_s = frame.samples / frame.sample_rate, None
            lost_s = lost_byte_count * (timeline.position_s + duration_s) / (decoded_byte_count + 1)
            if time_base and frame.pts is not None:
                timestamp_s = float(frame.pts * time_base)
            elif not time_base and lost_s > MAX_SHIFT_S:
                timeline.mark_times_unknown()
            yield from _create_silence(frame, timeline.add_frame(timestamp_s, duration_s))
            timeline.is_lossy = not decoder.codec.lossless
            timeline.rounding_error = _get_rounding_error(frame.format, timeline.is_lossy)
            frame.pts = None
            yield frame
    if opus_rate_hz:
        timeline.sample_rates_hz.add(opus_rate_hz)
    file_byte_count = container.size or 0
    unread_byte_count = file_byte_count - end_offset
    is_plain_pcm = decoder.name.startswith("pcm_") and len(container.streams) == 1
    if is_plain_pcm and unread_byte_count > _MAX_UNREAD_FRACTION * file_byte_count:
        timeline.length_warning = (
            f"has {unread_byte_count:,} bytes after the length in its header; they are not loaded"
        )


def _get_rounding_error(sample_format: av.AudioFormat, is_lossy: bool) -> float:
    """Return half a step. Lossy codecs usually encode 16 bits, and FFmpeg widens 24 bits to 32."""
    if is_lossy:
        return 2.0**-16
    return (
        0.0
        if sample_format.name.startswith(("flt", "dbl"))
        else 2.0 ** -min(sample_format.bits, 24)
    )


def _count_lost_bytes(
    format_name: str, packet: "av.Packet[av.AudioStream]", is_decoded: bool
) -> float:
    if not is_decoded:
        # The ADTS demuxer then drops any number of bytes, until it finds a frame.
        return math.inf if format_name == "aac" else packet.size
    if format_name == "mp3":  # The decoder drops the zeros before a frame without an error.
        return packet.size - len(bytes(packet).lstrip(b"\0"))
    return 0


def _create_silence(template: av.AudioFrame, duration_s: float) -> Iterator[av.AudioFrame]:
    sample_count = round(duration_s * template.sample_rate)
    for start in range(0, sample_count, _BLOCK_SAMPLE_COUNT):
        length = min(sample_count - start, _BLOCK_SAMPLE_COUNT)
        frame = av.AudioFrame("dbl", template.layout, length)
        frame.sample_rate = template.sample_rate
        frame.planes[0].update(bytes(frame.planes[0].buffer_size))
        yield frame


def _read_packets(
    container: av.container.InputContainer, stream: av.AudioStream, timeline: Timeline
) -> "Iterator[av.Packet[av.AudioStream] | None]":
    """Yield the non-empty packets, also after a parse error, then None to flush the decoder."""
    error_count = 0
    while error_count < _MAX_PARSE_ERROR_COUNT:
        try:
            for packet in container.demux(stream):
                if packet.size:
                    error_count = 0
                    yield packet
            break
        except av.FFmpegError as error:
            if isinstance(error, OSError):
                raise
            error_count += 1
    if error_count:
        timeline.mark_times_unknown()
    yield None
