"""The user's commit rule chooses when a round closes, and nothing else."""

import json

import pytest

from orbitsplit import load_run, run_job
from orbitsplit.verify import verify_run

RULES = """
import json, math, random


class Constant:
    def __init__(self, text):
        self.value = float(text)

    def get_close_time(self, open_round):
        return self.value


class Count:
    def get_close_time(self, open_round):
        return open_round.time_s if len(open_round.contributions) >= 3 else math.inf


class Grid:
    def get_close_time(self, open_round):
        return 1000 * (open_round.version + 1)


class Printer:
    def get_close_time(self, open_round):
        print("ROUND", json.dumps(vars(open_round)), flush=True)
        return open_round.opened_s + 900


class Random:
    def get_close_time(self, open_round):
        return random.random()
"""


@pytest.fixture
def run_rule(repository_directory, tmp_path):
    (tmp_path / "rules.py").write_text(RULES)

    def run_with_rule(name, rule, overrides=(), process_limit=1):
        overrides = {"round.commit_factory": f"{tmp_path}/rules.py:{rule}", **dict(overrides)}
        path, directory = repository_directory / f"tests/scenarios/{name}.toml", tmp_path / "run"
        run_job(path, directory, overrides=overrides, process_limit=process_limit, report=False)
        return load_run(directory)

    return run_with_rule


@pytest.mark.parametrize("name", ["tiny", "onboard"])
@pytest.mark.parametrize(
    ("value", "has_deadline"), [("-inf", True), ("inf", True), ("1e300", False)]
)
def test_no_value_breaks_a_promise(run_rule, name, value, has_deadline):
    overrides = {"round.commit_arguments.text": value, "round.commit_deadline": has_deadline}
    run = run_rule(name, "Constant", overrides | {"stop.max_versions": 3})
    assert run.summary["version_count"] == 3
    assert verify_run(run.path).passed


def test_rule_sees_each_contribution(run_rule):
    run = run_rule("onboard", "Count", {"round.commit_deadline": False, "stop.max_versions": 5})
    assert [len(item["contributions"]) for item in run.manifests[1:6]] == [3] * 5


@pytest.mark.parametrize("name", ["tiny", "ground"])
def test_new_aggregator_keeps_the_schedule(run_rule, name):
    fault = {"kind": "crash", "targets": ["aggregator"], "at_s": 1700, "duration_s": 600}
    overrides = {"faults": [fault], "round.commit_deadline": False, "stop.max_versions": 3}
    run = run_rule(name, "Grid", overrides)
    assert run.summary["takeover_count"] == 1
    assert [round(item["time_s"], -2) for item in run.manifests[1:4]] == [1000, 2000, 3000]
    assert verify_run(run.path).passed


def test_argument_matches_the_manifests_and_the_contacts(run_rule, capfd):
    run = run_rule("ground", "Printer", {"round.commit_horizon_s": 3000, "stop.max_versions": 6})
    output = capfd.readouterr()
    lines = (output.out + output.err).splitlines()
    calls = [json.loads(line[6:]) for line in lines if line.startswith("ROUND ")]
    calls.sort(key=lambda call: call["time_s"] + len(call["contributions"]))
    for version, call in {call["version"]: call for call in calls}.items():
        assert sorted(call["contributions"]) == [
            [
                int(item["relay"][6:]),
                item["base_version"],
                version - item["base_version"],
                item["clip_count"],
            ]
            for item in run.manifests[version + 1]["contributions"]
        ]
        for relay, base_version, _, _ in call["contributions"][-1:]:
            assert call["relays"][relay] == [relay // 3, base_version, version + 1]
    start_s = calls[0]["time_s"]
    rows = [line.split(",") for line in (run.path / "contacts.csv").read_text().splitlines()[1:]]
    expected = [
        [
            int(source[10:]),
            int(destination[8:]),
            max(float(first), start_s),
            min(float(last), start_s + 3000),
        ]
        for source, destination, first, last, *_ in rows
        if source.startswith("satellite") and destination.startswith("station")
        if float(last) > start_s and float(first) < start_s + 3000
    ]
    assert sorted(calls[0]["station_passes"]) == sorted(expected) != []
    assert {site for _, site, _, _ in calls[0]["region_passes"]} == {0, 1}


@pytest.mark.parametrize(
    ("rule", "overrides", "message"),
    [
        ("Random", {}, "it must depend on the option alone"),
        ("Constant", {"round.commit_arguments.text": "nan"}, "returned NaN"),
    ],
)
def test_invalid_rule_ends_the_job(run_rule, rule, overrides, message):
    summary = run_rule("tiny", rule, overrides).summary
    assert summary["status"] == "failed"
    assert f"{rule}.get_close_time(OpenRound(version=0" in summary["reason"]
    assert message in summary["reason"]
