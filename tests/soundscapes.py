"""Noisy recordings with tones as calls, and their annotations in each format."""

import numpy as np
import soundfile

RATE_HZ = 16000
FREQUENCIES_HZ = {"owl": 800, "wren": 5000}
SEPARATE_CALLS = [(1.2, 1.6, "owl"), (4.0, 4.4, "wren"), (8.0, 9.5, "owl")]
OVERLAPPING_CALLS = [*SEPARATE_CALLS, (8.2, 9.4, "wren")]
RAVEN_HEADER = "Selection\tView\tChannel\tBegin Time (s)\tEnd Time (s)\tLow Freq (Hz)"


def write_recording(path, calls, seed=0, duration_s=14.0):
    times_s = np.arange(round(duration_s * RATE_HZ)) / RATE_HZ
    samples = np.random.default_rng(seed).normal(0, 0.01, len(times_s))
    for start_s, end_s, species in calls:
        is_calling = (times_s >= start_s) & (times_s < end_s)
        samples += (
            0.2 * is_calling * np.sin(2 * np.pi * FREQUENCIES_HZ.get(species, 2000) * times_s)
        )
    path.parent.mkdir(parents=True, exist_ok=True)
    soundfile.write(path, samples, RATE_HZ)
    return path


def write_soundscapes(directory, calls, annotation_format, file_count=5):
    """Return the source for `import_audio`."""
    csv_lines = ["file,species,start_s,end_s"]
    joined_lines = [f"{RAVEN_HEADER}\tBegin Path\tFile Offset (s)\tAnnotation"]
    for index in range(file_count):
        write_recording(directory / f"site.{index}.wav", calls, index)
        raven_lines, audacity_lines = [f"{RAVEN_HEADER}\tSpecies"], []
        for number, (start_s, end_s, species) in enumerate(calls, 1):
            csv_lines.append(f"site.{index}.wav,{species},{start_s},{end_s}")
            audacity_lines += [f"{start_s:.6f}\t{end_s:.6f}\t{species}", "\\\t-1.000000\t6000.0"]
            raven_lines += [
                f"{number}\t{view} 1\t1\t{start_s}\t{end_s}\t0.0\t{species}"
                for view in ("Waveform", "Spectrogram")
            ]
            joined_lines.append(
                f"{len(joined_lines)}\tSpectrogram 1\t1\t{14 * index + start_s}\t"
                f"{14 * index + end_s}\t0.0\tD:\\survey\\SITE.{index}.WAV\t{start_s}\t{species}"
            )
        if annotation_format == "raven":
            (directory / f"site.{index}.Table.1.selections.txt").write_text("\n".join(raven_lines))
        elif annotation_format == "audacity":
            (directory / f"site.{index}.txt").write_text("\n".join(audacity_lines))
    tables = {"csv": ("index.csv", csv_lines), "joined": ("survey.txt", joined_lines)}
    if annotation_format not in tables:
        return directory
    name, lines = tables[annotation_format]
    (directory / name).write_text("\n".join(lines))
    return directory / name
