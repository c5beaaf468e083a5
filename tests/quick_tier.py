"""A pytest plug-in: `--quick` omits the tests that `--record-slow-tests` has found to be slow."""

from collections import defaultdict
from pathlib import Path

SLOW_TESTS_PATH = Path(__file__).with_name("slow_tests.txt")
MAX_MEAN_CASE_DURATION_S = 1.0
MAX_FUNCTION_DURATION_S = 10.0


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help=f"omit {SLOW_TESTS_PATH.name}'s tests")
    parser.addoption("--record-slow-tests", action="store_true", help="rewrite that file")


def get_function_id(node_id):
    return node_id.partition("[")[0].removeprefix("tests/")


def pytest_collection_modifyitems(config, items):
    if config.getoption("quick"):
        slow_ids = set(SLOW_TESTS_PATH.read_text().split())
        slow_items = {item for item in items if get_function_id(item.nodeid) in slow_ids}
        config.hook.pytest_deselected(items=list(slow_items))
        items[:] = [item for item in items if item not in slow_items]


def pytest_terminal_summary(terminalreporter, config):
    if not config.getoption("record_slow_tests"):
        return
    durations_s = defaultdict(lambda: defaultdict(float))
    for outcome in ("", "passed", "failed", "xfailed"):  # The first has the fixtures' reports.
        for report in terminalreporter.stats.get(outcome, ()):
            durations_s[get_function_id(report.nodeid)][report.nodeid] += report.duration
    slow_ids = [
        function_id
        for function_id, cases in sorted(durations_s.items())
        if sum(cases.values()) > min(MAX_MEAN_CASE_DURATION_S * len(cases), MAX_FUNCTION_DURATION_S)
    ]
    SLOW_TESTS_PATH.write_text("".join(f"{function_id}\n" for function_id in slow_ids))
