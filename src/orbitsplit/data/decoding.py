"""Decodes an audio file with FFmpeg's libraries, to the length that the `ffmpeg` program gives."""

import contextlib
import itertools
from collections.abc import Iterator
from pathlib import Path

import av
import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError

_BLOCK_SAMPLE_COUNT = 2**16


def decode_blocks(path: Path) -> Iterator[tuple[int, NDArray[np.float64]]]:
    """Yield the sample rate in hertz and channels x samples, for each block of the file.

    Joined files are resampled to their first rate, but keep their channels, so the number of
    channels can change. Raise `InputError`, without the file's name, if there is no audio.
    """
    sample_rate_hz = 0
    for (_, _, rate_hz), frames in itertools.groupby(_decode_frames(path), _get_frame_format):
        sample_rate_hz = sample_rate_hz or rate_hz
        resampler = av.AudioResampler(
            "dbl", rate=sample_rate_hz, frame_size=_BLOCK_SAMPLE_COUNT, threads=1
        )
        try:
            for frame in itertools.chain(frames, [None]):
                for block in resampler.resample(frame):
                    samples = np.asarray(block.to_ndarray(), np.float64)
                    yield sample_rate_hz, samples.reshape(block.samples, -1).T
        except av.FFmpegError as error:
            raise InputError(f"cannot be decoded: {error.strerror}") from error


def _get_frame_format(frame: av.AudioFrame) -> tuple[str, str, int]:
    return frame.format.name, frame.layout.name, frame.sample_rate


def _decode_frames(path: Path) -> Iterator[av.AudioFrame]:
    """Like `ffmpeg`, skip a packet that does not decode, and end at one that cannot be parsed."""
    try:
        # The whitelist keeps a playlist from opening network addresses.
        container = av.open(path, container_options={"protocol_whitelist": "file"})
    except av.FFmpegError as error:
        raise InputError(f"cannot be decoded: {error.strerror}") from error
    with container:
        stream = container.streams.best("audio")
        if not isinstance(stream, av.AudioStream) or stream.codec_context is None:
            raise InputError("cannot be decoded: it has no audio stream of a known codec")
        frame_count = 0
        for packet in _read_packets(container, stream):
            with contextlib.suppress(av.FFmpegError):
                for frame in stream.decode(packet):
                    frame.pts = None
                    frame_count += 1
                    yield frame
    if frame_count == 0:
        raise InputError("cannot be decoded: it has no valid audio frame")


def _read_packets(
    container: av.container.InputContainer, stream: av.AudioStream
) -> "Iterator[av.Packet[av.AudioStream] | None]":
    """Yield the non-empty packets, then None, which flushes the decoder."""
    try:
        yield from (packet for packet in container.demux(stream) if packet.size)
    except av.FFmpegError as error:
        if isinstance(error, OSError):
            raise
    yield None
