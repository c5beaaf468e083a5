"""A file is judged by the frequencies that it can hold, not by its decoder's output rate."""

import io

import av
import numpy as np
from tests.inference.test_other_conditions import arrays, train_model  # noqa: F401

from orbitsplit import import_audio, predict_audio


def encode_noise(format_name, codec, rate_hz, seed=0, **options):
    samples = np.random.default_rng(seed).normal(0, 2000, (1, 2 * rate_hz)).astype(np.int16)
    frame = av.AudioFrame.from_ndarray(samples, "s16", "mono")
    frame.sample_rate, frame.pts = rate_hz, 0
    with av.open(buffer := io.BytesIO(), "w", format_name) as container:
        stream = container.add_stream(codec, rate=rate_hz, layout="mono", options=options)
        container.mux(stream.encode(frame) + stream.encode(None))
    return buffer.getvalue()


def test_predict_skips_audio_that_lacks_the_trained_frequencies(arrays, train_model, tmp_path):  # noqa: F811
    """The training recordings have 16 kHz."""
    narrow_files = {
        "header.opus": encode_noise("ogg", "libopus", 12000),
        "header.webm": encode_noise("webm", "libopus", 8000),
        "packets.opus": encode_noise("ogg", "libopus", 48000, b="8000"),
        "joined.aac": encode_noise("adts", "aac", 32000) + encode_noise("adts", "aac", 8000),
    }
    files = narrow_files | {
        f"{hz}.opus": encode_noise("ogg", "libopus", hz) for hz in (16000, 48000)
    }
    for name, content in files.items():
        (tmp_path / name).write_bytes(content)
    output_path = tmp_path / "rows.csv"
    paths = [tmp_path / name for name in files]
    report = predict_audio(train_model(arrays), paths, output_path, min_score=0)
    assert [file for file, _ in report.skipped] == [str(tmp_path / name) for name in narrow_files]
    assert all("lacks frequencies" in reason for _, reason in report.skipped)
    assert [name for name in files if name in output_path.read_text()] == [
        "16000.opus",
        "48000.opus",
    ]


def test_import_warns_of_different_opus_input_rates(tmp_path):
    for species, rate_hz in (("owl", 8000), ("wren", 48000)):
        (directory := tmp_path / "audio" / species).mkdir(parents=True)
        for seed in range(2):
            (directory / f"{seed}.opus").write_bytes(encode_noise("ogg", "libopus", rate_hz, seed))
    report = import_audio(tmp_path / "audio", tmp_path / "calls.npz")
    assert any("--max-frequency-hz 4000" in warning for warning in report.warnings)
