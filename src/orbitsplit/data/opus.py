"""Finds the sample rate of Opus audio, which FFmpeg always decodes at 48 kHz."""

# The effective sample rate of each configuration number (RFC 6716, section 3.1).
_CONFIGURATION_RATES_HZ = (
    *(rate_hz for rate_hz in (8000, 12000, 16000) for _ in range(4)),
    *(24000, 24000, 48000, 48000),
    *(rate_hz for rate_hz in (8000, 16000, 24000, 48000) for _ in range(4)),
)


def get_opus_rate_hz(header: bytes, first_packet_byte: int) -> int:
    """Return the lower of the packet's rate and the encoder's input rate (RFC 7845, section 5.1)."""
    packet_rate_hz = _CONFIGURATION_RATES_HZ[first_packet_byte >> 3]
    return min(packet_rate_hz, int.from_bytes(header[12:16], "little") or packet_rate_hz)
