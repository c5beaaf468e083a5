"""The pages in headless Chromium, copied away from their figure files."""

import html
import json
import os
import re
import shutil
import subprocess

import pytest

CHROMIUM_PATH = shutil.which("chromium") or shutil.which("chromium-browser")
CHROMIUM_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--window-size=800,600",
]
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
    hasHorizontalOverflow: document.documentElement.scrollWidth > innerWidth,
    ascending: sortColumn("Time to target (h)"),
    descending: sortColumn("Time to target (h)"),
  };
  document.body.textContent = JSON.stringify(result);
});
</script>"""

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")


def probe_page(report_path, directory):
    path = directory / "report.html"
    path.write_bytes(
        report_path.read_bytes().replace(b"</head>", PROBE_SCRIPT.encode() + b"</head>")
    )
    command = [CHROMIUM_PATH, *CHROMIUM_FLAGS, f"--user-data-dir={directory / 'profile'}"]
    if os.geteuid() == 0:
        command.append("--no-sandbox")
    command += ["--dump-dom", path.as_uri()]
    output = subprocess.run(command, capture_output=True, encoding="utf-8", check=True, timeout=120)
    return json.loads(html.unescape(re.search("<body>(.*)</body>", output.stdout, re.DOTALL)[1]))


def test_job_page_is_self_contained_and_shows_user_text(job_report, user_names, tmp_path):
    result = probe_page(job_report, tmp_path)
    assert result["imageWidths"] == [1400] * 7
    assert result["externalSources"] == []
    assert not result["hasHorizontalOverflow"]
    assert {*user_names["regions"], "P1", "F3", "kept"} <= set(result["cells"])


def test_sweep_table_sorts_numerically_with_missing_values_last(finished_sweep, tmp_path):
    result = probe_page(finished_sweep.report_path, tmp_path)
    times_s = sorted(row["target_time_s"] for row in finished_sweep.rows if row["reached_target"])
    assert len(times_s) == 4
    for order, expected_s in (("ascending", times_s), ("descending", times_s[::-1])):
        assert [text and float(text) for text in result[order]] == [*expected_s, None, None]
