"""The guide's files and commands are valid, and the documents' links resolve.

A code block that follows "as `NAME`:" is a file. Blocks marked `sh` are executed. Those marked `bash`
need a download or a cluster, or run for long, so they are only parsed.
"""

import csv
import json
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
import typer.main

import orbitsplit
from orbitsplit.cli.main import app
from orbitsplit.scenario.templates import write_templates

FILE_BLOCK = re.compile(r" as `([\w.-]+)`:\n\n```\w+\n(.*?)```", re.DOTALL)


@pytest.fixture
def guide(repository_directory):
    return (repository_directory / "docs/guide.md").read_text(encoding="utf-8")


@pytest.fixture
def study_directory(guide, tmp_path):
    directory = tmp_path / "study"
    directory.mkdir()
    for name, text in FILE_BLOCK.findall(guide):
        (directory / name).write_text(text)
    return directory


def read_rows(path):
    return list(csv.DictReader(path.read_text().splitlines()))


def list_anchors(path):
    text = re.sub(r"(?s)```.*?```", "", path.read_text(encoding="utf-8"))
    headings = re.findall(r"(?m)^#+ (.*)", text)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_every_scenario_of_the_guide_loads(guide, study_directory):
    (study_directory / "calls.npz").touch()
    paths = sorted(study_directory.glob("*.toml"))
    assert len(paths) == guide.count("```toml") > 0
    for path in paths:
        if re.search(r"(?m)^\[(grid|variants)", path.read_text()):
            assert len(orbitsplit.load_sweep(path).jobs) > 1
        else:
            orbitsplit.load_scenario(path)


def test_every_command_of_the_guide_parses(guide, study_directory, monkeypatch):
    write_templates(study_directory)
    monkeypatch.chdir(study_directory)
    script = "\n".join(re.findall(r"```(?:ba)?sh\n(.*?)```", guide, re.DOTALL))
    lines = re.findall(r"(?m)^orbitsplit (\w.*)", script.replace("\\\n", ""))
    assert lines
    commands = typer.main.get_command(app).commands
    for name, *arguments in map(shlex.split, lines):
        commands[name].make_context(name, arguments)


def test_commands_of_the_guide_give_their_results(guide, study_directory):
    script = "\n".join(re.findall(r"```sh\n(.*?)```", guide, re.DOTALL))
    launcher = f'orbitsplit() {{ "{sys.executable}" -m orbitsplit "$@"; }}\n'
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    subprocess.run(
        ["bash", "-ec", launcher + script], cwd=study_directory.parent, env=environment, check=True
    )
    runs_directory = study_directory / "runs"
    assert (runs_directory / "comparison/report.html").exists()
    assert len(read_rows(runs_directory / "comparison/results.csv")) == 6
    original, repeated = (
        json.loads((runs_directory / name / "summary.json").read_text())
        for name in ("survey", "repeated")
    )
    assert original["final_digest"] == repeated["final_digest"]
    detections = read_rows(study_directory / "detections.csv")
    for line in (study_directory / "new-truth.txt").read_text().splitlines():
        start_s, _, species = line.split()
        assert any(
            row["species"] == species and abs(float(row["start_s"]) - float(start_s)) < 0.5
            for row in detections
        )


def test_links_of_the_documents_resolve(repository_directory):
    patterns = ("*.md", "docs/**/*.md", "checker/*.md", "journal/README.md")
    pages = [page for pattern in patterns for page in repository_directory.glob(pattern)]
    broken_links = []
    for page in pages:
        text = re.sub(r"(?s)```.*?```", "", page.read_text(encoding="utf-8"))
        for name, anchor in re.findall(r"\]\(([^)#:\s]*)(?:#([^)\s]+))?\)", text):
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.name}: {name}#{anchor}")
    assert pages
    assert broken_links == []
