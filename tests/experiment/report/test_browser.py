"""The pages in headless Chromium, copied away from their figure files."""

import base64
import html
import json
import re
import shutil
import subprocess
from pathlib import Path
from urllib.parse import unquote, urlsplit

import pytest
from tests.experiment.report.chromium import CHROMIUM_FLAGS, CHROMIUM_PATH

PROBE_SCRIPT = """<script>
addEventListener("load", () => {
  function sortColumn(title) {
    const headers = [...document.querySelectorAll("#jobs th")];
    const header = headers.find(cell => cell.textContent === title);
    if (!header) return null;
    header.querySelector("button").click();
    const rows = [...document.querySelectorAll("#jobs tbody tr")];
    return rows.map(row => row.cells[header.cellIndex]).map(cell => cell.dataset.number ?? null);
  }
  const result = {
    imageWidths: [...document.images].map(image => image.naturalWidth),
    externalSources: [...document.querySelectorAll("[src], link")]
      .map(element => element.src ?? element.href).filter(url => !url.startsWith("data:")),
    cells: [...document.querySelectorAll("td")].map(cell => cell.textContent),
    scrolledSections: [...document.querySelectorAll(".scroll")]
      .filter(box => box.scrollWidth > box.clientWidth).map(box => box.closest("section").id),
    shownImageWidths: [...document.images].map(image => image.width),
    downloads: Object.fromEntries([...document.querySelectorAll("a[download]")]
      .map(link => [link.download, link.href])),
    links: [...document.querySelectorAll("a:not([download], [href^='#'])")].map(link => link.href),
    backgroundColor: getComputedStyle(document.body).backgroundColor,
    hasHorizontalOverflow: document.documentElement.scrollWidth > innerWidth,
    ascending: sortColumn("Time to target (h)"),
    descending: sortColumn("Time to target (h)"),
  };
  document.body.textContent = JSON.stringify(result);
});
</script>"""

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")


def probe_page(report_path, directory, width=800, is_dark=False):
    """Open a copy of the page in `directory`, from file://."""
    path = directory / "probe.html"
    path.write_bytes(
        report_path.read_bytes().replace(b"</head>", PROBE_SCRIPT.encode() + b"</head>")
    )
    command = [CHROMIUM_PATH, *CHROMIUM_FLAGS, f"--user-data-dir={directory / 'profile'}"]
    command += [
        f"--window-size={width},800",
        f"--blink-settings=preferredColorScheme={int(not is_dark)}",
    ]
    command += ["--dump-dom", path.as_uri()]
    output = subprocess.run(command, capture_output=True, encoding="utf-8", check=True, timeout=120)
    return json.loads(html.unescape(re.search("<body>(.*)</body>", output.stdout, re.DOTALL)[1]))


def test_job_page_is_self_contained_and_shows_user_text(job_report, user_names, tmp_path):
    result = probe_page(job_report, tmp_path)
    assert result["imageWidths"] == [1400] * 9
    assert result["externalSources"] == []
    assert not result["hasHorizontalOverflow"]
    assert result["backgroundColor"] == "rgb(255, 255, 255)"
    assert {*user_names["regions"], "P1", "F3", "kept"} <= set(result["cells"])


def test_downloads_of_a_copied_page_are_the_figure_files(job_report, tmp_path):
    downloads = probe_page(job_report, tmp_path)["downloads"]
    assert {name: base64.b64decode(url.partition(",")[2]) for name, url in downloads.items()} == {
        path.name: path.read_bytes() for path in (job_report.parent / "figures").iterdir()
    }


def test_sweep_and_job_pages_link_to_each_other(finished_sweep, tmp_path):
    def list_targets(directory):
        links = probe_page(directory / "report.html", directory)["links"]
        return [Path(unquote(urlsplit(link).path)) for link in links]

    directory = shutil.copytree(finished_sweep.path, tmp_path / "a sweep #1")
    job_pages = list_targets(directory)
    assert job_pages == [
        directory / "jobs" / job.name / "report.html" for job in finished_sweep.jobs
    ]
    assert all(path.is_file() for path in job_pages)
    assert list_targets(job_pages[0].parent) == [directory / "report.html"]


def test_no_table_is_cut_off_on_a_laptop(finished_sweep, tmp_path):
    assert probe_page(finished_sweep.report_path, tmp_path, width=1440)["scrolledSections"] == []


def test_a_narrow_dark_page_scrolls_its_figures_instead_of_shrinking_them(job_report, tmp_path):
    result = probe_page(job_report, tmp_path, width=500, is_dark=True)
    assert min(result["shownImageWidths"]) >= 700
    assert not result["hasHorizontalOverflow"]
    assert result["backgroundColor"] == "rgb(20, 20, 20)"


def test_sweep_table_sorts_numerically_with_missing_values_last(finished_sweep, tmp_path):
    result = probe_page(finished_sweep.report_path, tmp_path)
    times_s = sorted(row["target_time_s"] for row in finished_sweep.rows if row["reached_target"])
    assert len(times_s) == 4
    for order, expected_s in (("ascending", times_s), ("descending", times_s[::-1])):
        assert [text and float(text) for text in result[order]] == [*expected_s, None, None]
