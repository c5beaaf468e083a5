"""Has `checker/` judge a trial's deadlines and waits too, and compares its findings with `verify`'s."""

import importlib
import io
import json
import re
import sys
from pathlib import Path
from unittest import mock

from orbitsplit.records.export import write_history
from orbitsplit.records.run import load_run
from orbitsplit.units import NEVER_US, to_seconds

with mock.patch.object(sys, "path", [str(Path(__file__).parents[2] / "checker"), *sys.path]):
    check_promises, timeliness, inclusion, sensors = map(
        importlib.import_module, ("check_promises", "timeliness", "inclusion", "sensors")
    )

P4_CHECKS = (timeliness.check_commit_gaps, timeliness.check_open_rounds, timeliness.check_delivery)
# By subject: the patterns of the two checkers' messages. Their groups identify the wait.
SUBJECTS = {
    "the commit gap from {} s": (
        r"no version was committed from ([\d.]+) s",
        r"no commit from ([\d.]+) s",
    ),
    "the open round of version {}": (r"rule 3: version (\d+)", r"version (\d+) was due"),
    "the delivery of version {}": (r"no relay had version (\d+)",),
    "the wait of relay-{} from {} s": (
        r"relay-(\d+) had contact, but was in no version from ([\d.]+) s",
        r"relay-(\d+) waited from ([\d.]+) s",
    ),
}


def export_in_process(directory, *options):
    stream = io.StringIO()
    write_history(
        load_run(directory), stream, **{name.removeprefix("--"): True for name in options}
    )
    return json.loads(f"[{','.join(stream.getvalue().splitlines())}]")


def list_checker_violations(run_directory, judged_range_us=(0, NEVER_US)):
    """P4 is judged only in `judged_range_us`, and not at all if that is None."""
    with mock.patch.object(check_promises, "export_history", export_in_process):
        run = check_promises.RunRecords(run_directory)
    violations = [*inclusion.check_inclusion_waits(run), *sensors.check_depletions(run)]
    if judged_range_us:
        start_s, end_s = map(to_seconds, judged_range_us)
        run.exempt_periods = [(0, start_s), (end_s, to_seconds(NEVER_US))]
        violations += [message for check in P4_CHECKS for message in check(run)]
    return violations


def index_by_subject(messages):
    return {
        subject.format(*(f"{float(group):g}" for group in match.groups())): message
        for message in messages
        for subject, patterns in SUBJECTS.items()
        for pattern in patterns
        if (match := re.search(pattern, message))
    }


def find_disagreements(run_directory, violations, judged_range_us):
    """Yield each late commit, delivery or inclusion that only one checker reports."""
    verified = index_by_subject(violations)
    checked = index_by_subject(list_checker_violations(run_directory, judged_range_us))
    for name, own, other in (("verify", verified, checked), ("checker/", checked, verified)):
        for subject in sorted(own.keys() - other.keys()):
            yield f"disagreement: only {name} reports {subject}: {own[subject]}"
