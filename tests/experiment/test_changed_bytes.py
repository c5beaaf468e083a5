"""With one changed byte in a finished run, each command gives the intact result or names the file."""

import io
import itertools
import json
import re
import shutil

import pytest
from tests.disk_damage import flip_bit
from tests.experiment.interruptions import WALL_TIME_KEYS, read_versions
from tests.experiment.releases import OPTIONS, SCENARIO_PATH
from tests.soundscapes import SEPARATE_CALLS, write_soundscapes

import orbitsplit
from orbitsplit import InputError, JobError, load_run
from orbitsplit.backends.recovery import recover_versions
from orbitsplit.data.clip_settings import ClipSettings
from orbitsplit.experiment.analysis.report import charts
from orbitsplit.records.export import write_history

JOB = "jobs/seed-1"
MODEL = """
from torch import nn

def create(input_shape, class_count):
    front = nn.Sequential(nn.Conv2d(1, 2, 3), nn.AdaptiveAvgPool2d(2))
    return nn.Sequential(front, nn.Flatten(), nn.Linear(8, class_count))
"""
# By file: a pattern whose group is a digit that some command uses. None means the middle byte.
BUILTIN_FILES = {
    "run.json": rb'"standard_deviation": \d*\.?(\d)',
    "scenario.toml": rb"\nbatch_size = (\d)",
    "inputs.json": rb'"stop.max_versions": "(\d)',
    "machine.json": rb'"step_digest":"\D*(\d)',
    "summary.json": rb'"version_count": (\d)',
    "status.json": rb'"version":(\d)',
    "verdict.json": rb'"violation_count": (\d)',
    "metrics.csv": rb"\n4,(\d)",
    "contacts.csv": rb"\nsatellite-(\d)",
    "checksums.sha256": rb"(\d)\w*  run\.json",
    "clock.json": rb"(\d)",
    "final-watermark.json": rb'relay-0\.log":(\d)',
    "versions/000004.json": rb'"clip_count":(\d)',
    "versions/000004.safetensors": None,
    "audit/000002.safetensors": None,
    "events.log": None,
    "history/reader.log": None,
    "nodes/satellite-0/node.store": None,
    "../../sweep.json": rb'"stop.max_versions": "(\d)',
    "../../results.csv": rb"finished,[a-z_]*,?(\d)",
}
FACTORY_FILES = {
    "snapshot/manifest.json": rb'"sha256": "\D*(\d)',
    "snapshot/inputs.jsonl": rb'model\.py": "\D*(\d)',
    "snapshot/files/*": rb"Linear\((\d)",
    "probe-clips.safetensors": None,
    "probe-logits.csv": rb"\n4,\w+,\D*(\d)",
}


def describe_run(run):
    summary = {key: value for key, value in run.summary.items() if key not in WALL_TIME_KEYS}
    values = run.settings, run.metrics, run.manifests, run.info["preprocessing"]
    return (
        summary,
        values,
        sorted((name, value.tobytes()) for name, value in run.load_version(4).items()),
    )


def describe_verdict(verdict):
    return [check.format_lines() for check in verdict.checks]


def continue_job(study, directory, **options):
    run = orbitsplit.run_job(study / "job.toml", directory, resume=True, **OPTIONS, **options)
    return (
        describe_verdict(run.verdict),
        describe_run(run),
        sorted(read_versions(directory).items()),
    )


def read_files(directory, pattern="*"):
    return {path.name: path.read_bytes() for path in sorted(directory.glob(pattern))}


def run_status(study, sweep):
    jobs = orbitsplit.read_status(sweep / JOB), orbitsplit.read_status(sweep)["jobs"]["seed-1"]
    return [[job[key] for key in ("state", "version", "time_s", "macro_recall")] for job in jobs]


def run_load(study, sweep):
    return describe_run(load_run(sweep / JOB))


def run_verify(study, sweep):
    return describe_verdict(orbitsplit.verify_run(sweep / JOB))


def run_history(study, sweep):
    stream = io.StringIO()
    write_history(load_run(sweep / JOB), stream, links=False, fleet=False, contribution=None)
    return stream.getvalue()


def run_report(study, sweep):
    page = orbitsplit.write_report(sweep / JOB).read_text()
    figures = read_files(sweep / JOB / "figures", "*.csv")
    return re.findall(r"\S+ differs from its SHA-256", page), figures


def run_evaluate(study, sweep):
    result = orbitsplit.evaluate_run(sweep / JOB)
    return json.dumps(result, default=str).replace(str(sweep), "")


def run_export(study, sweep):
    pytest.importorskip("onnx")
    orbitsplit.export_run(sweep / JOB, sweep / "exported")
    return read_files(sweep / "exported", "*.json")


def run_predict(study, sweep):
    audio_path = min((study / "audio").rglob("*.wav"))
    orbitsplit.predict_audio(sweep / JOB, audio_path, sweep / "predicted.csv", min_score=0)
    return (sweep / "predicted.csv").read_text()


def run_recover(study, sweep):
    recover_versions(sweep / JOB, sweep / "recovered")
    return read_files(sweep / "recovered")


def run_resume(study, sweep):
    return continue_job(study, sweep / JOB)


def run_extension(study, sweep):
    return continue_job(study, sweep / JOB, overrides={"stop.max_versions": 6})


def run_fork(study, sweep):
    overrides = {"training.learning_rate": 0.01}
    return continue_job(study, sweep / "fork", fork=sweep / JOB, at_version=3, overrides=overrides)


def run_sweep(study, sweep):
    result = orbitsplit.run_sweep(study / "sweep.toml", sweep, **OPTIONS)
    return describe_verdict(result.jobs[0].verdict), (sweep / "results.csv").read_text()


READERS = [run_status, run_load, run_verify, run_history, run_recover, run_evaluate, run_predict]
CONTINUATIONS = [run_resume, run_extension, run_fork, run_sweep]
COMMANDS = {
    "builtin": [*READERS, run_export, run_report, *CONTINUATIONS],
    "factory": [run_verify, run_evaluate, run_resume, run_extension],
}


def create_study(directory, kind):
    orbitsplit.import_audio(
        write_soundscapes(directory / "audio", SEPARATE_CALLS, "raven"),
        directory / "calls.npz",
        settings=ClipSettings(band_count=8, frame_count=8, max_frequency_hz=8000),
        no_call_class="noise",
    )
    text = re.sub(r"(?s)\[data\.synthetic\].*?(?=\[training\])", "", SCENARIO_PATH.read_text())
    model = 'factory = "model.py:create"' if kind == "factory" else "conv_channels = [2, 2]"
    text = text.replace("[data]", '[data]\npath = "calls.npz"')
    (directory / "model.py").write_text(MODEL)
    (directory / "job.toml").write_text(f"{text}[model]\n{model}\n")
    (directory / "sweep.toml").write_text('base = "job.toml"\n[grid]\nseed = [1]\n')
    orbitsplit.run_sweep(directory / "sweep.toml", directory / "sweep", **OPTIONS)
    return directory


def change_byte(sweep, name, pattern):
    """Return the file's name."""
    paths = sorted((sweep / JOB).glob(name))
    if pattern is None:
        flip_bit(paths[0], paths[0].stat().st_size // 2)
        return paths[0].name
    matches = ((path, re.search(pattern, path.read_bytes())) for path in paths)
    path, match = next(item for item in matches if item[1])
    digit = b"%d" % (int(match[1]) % 9 + 1)
    path.write_bytes(match.string[: match.start(1)] + digit + match.string[match.end(1) :])
    return path.name


@pytest.fixture(scope="module")
def get_study(tmp_path_factory):
    studies = {}

    def get_study(kind):
        if kind not in studies:
            studies[kind] = create_study(tmp_path_factory.mktemp(kind), kind)
        return studies[kind]

    return get_study


@pytest.mark.parametrize(
    ("kind", "command"),
    itertools.chain(*(itertools.product([kind], COMMANDS[kind]) for kind in COMMANDS)),
)
def test_command_gives_the_intact_result_or_names_the_file(
    get_study, tmp_path, caplog, monkeypatch, kind, command
):
    # The images take most of a report's time, and show the values of the CSV files.
    monkeypatch.setattr(charts, "_render_figure", lambda figure: (b"", b""))
    study, sweep = get_study(kind), tmp_path / "sweep"
    expected = repr(command(study, shutil.copytree(study / "sweep", sweep)))
    wrong_results = {}
    for name, pattern in (FACTORY_FILES if kind == "factory" else BUILTIN_FILES).items():
        shutil.rmtree(sweep)
        file_name = change_byte(shutil.copytree(study / "sweep", sweep), name, pattern)
        caplog.clear()
        try:
            actual = repr(command(study, sweep))
            is_named = actual.count(file_name) > expected.count(file_name)
        except (InputError, JobError) as error:
            is_named = file_name in (actual := str(error))
        is_named |= file_name in caplog.text
        if actual != expected and not is_named:
            wrong_results[name] = actual[:300]
    assert not wrong_results, json.dumps(wrong_results, indent=1)
