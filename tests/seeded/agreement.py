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
    check_promises, inclusion = map(importlib.import_module, ("check_promises", "inclusion"))
    carried_routes = importlib.import_module("carried_routes")

P4_CHECKS = ("commit_gaps", "open_rounds", "voter_changes", "delivery", "outcomes", "trainings")
F2_CHECKS = ("inclusion_waits", "left_out_relays", "depletions", "resources")
# By subject: the patterns of the two checkers' messages. Their groups identify the wait.
SUBJECTS = {
    "the commit gap until {} s": (  # The first one starts at 0, or when the reader has version 0.
        r"no version was committed from [\d.]+ s to ([\d.]+) s",
        r"no commit from [\d.]+ s to ([\d.]+) s",
    ),
    "the open round of version {}": (r"rule 3: version (\d+)", r"version (\d+) was due"),
    "the change of the voters from {} s": (r"change of the voters from ([\d.]+) s",),
    "the delivery of version {}": (r"no relay had version (\d+)",),
    "the outcome of relay-{} on version {}": (r"relay-(\d+)\.v(\d+) was ready",),
    "the version that relay-{} awaited from {} s": (
        r"relay-(\d+)\S* was refused, and [\w ]+ was committed at ([\d.]+) s",
    ),
    "the training of relay-{} from {} s": (r"relay-(\d+) [\w ]*could train from ([\d.]+) s",),
    "the wait of relay-{} from {} s": (
        r"relay-(\d+) had contact, but was in no version from ([\d.]+) s",
        r"relay-(\d+) waited from ([\d.]+) s",
        r"relay-(\d+) had at least \d+ passes from ([\d.]+) s",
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
    start_s, end_s = map(to_seconds, judged_range_us or (0, NEVER_US))
    checks = {
        check.__name__.removeprefix("check_"): check for check in check_promises.list_checks(run)
    }
    violations = []
    for names in (F2_CHECKS, P4_CHECKS if judged_range_us else ()):
        violations += [text for name in names if name in checks for text in checks[name](run)]
        run.exempt_periods = [(0, start_s), (end_s, to_seconds(NEVER_US))]
        vars(run).pop("fleet", None)  # It depends on the exemptions.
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
