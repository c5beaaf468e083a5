"""The results of the checks, as data and as plain text."""

import dataclasses
from dataclasses import dataclass, field
from typing import Any, Literal

MAX_LISTED_VIOLATION_COUNT = 20
MAX_PRINTED_VIOLATION_COUNT = 5

# `finished`: training stopped and the fleet drained, so no work may be open.
RunState = Literal["finished", "failed", "unfinished"]
Result = Literal["kept", "violated", "partial", "not_applicable"]
_RESULT_LABELS = {
    "kept": "ok",
    "violated": "VIOLATED",
    "partial": "partial",
    "not_applicable": "n/a",
}


@dataclass
class Check:
    """The result for one promise.

    `violations` lists the first of the `violation_count` violations. `omissions` says what the
    record did not allow to be judged. `detail` says what was judged, and repeats the omissions.
    `unconfirmed` lists the first of the `unconfirmed_count` findings that would be violations, had
    the rows that could refute them been synced before the job was interrupted. `applies` is
    false if the job never met the promise's conditions, so that nothing could have violated it.
    `excuses` lists every delay beyond the promise's plain words that is no violation.
    """

    promise: str
    title: str
    violations: list[str] = field(default_factory=list)
    violation_count: int = 0
    notes: list[str] = field(default_factory=list)
    omissions: list[str] = field(default_factory=list)
    measures: dict[str, Any] = field(default_factory=dict)
    unconfirmed: list[str] = field(default_factory=list)
    unconfirmed_count: int = 0
    applies: bool = True
    excuses: list[str] = field(default_factory=list)

    @property
    def passed(self) -> bool:
        return self.violation_count == 0

    @property
    def result(self) -> Result:
        if not self.passed:
            return "violated"
        return "partial" if self.omissions else "kept" if self.applies else "not_applicable"

    @property
    def detail(self) -> str:
        return "; ".join([*self.notes, *(f"not checked: {text}" for text in self.omissions)])

    def has_findings(self) -> bool:
        return bool(self.violation_count or self.unconfirmed_count or self.omissions)

    def add_violation(self, message: str) -> None:
        self.violation_count += 1
        if len(self.violations) < MAX_LISTED_VIOLATION_COUNT:
            self.violations.append(message)

    def add_finding(self, message: str, has_log_gap: bool) -> None:
        """Add a violation, unless `has_log_gap`: a row that would refute it may have been lost."""
        if not has_log_gap:
            self.add_violation(message)
            return
        self.unconfirmed_count += 1
        if len(self.unconfirmed) < MAX_LISTED_VIOLATION_COUNT:
            self.unconfirmed.append(message)

    def withdraw_violations(self, kept: "Check") -> None:
        """Count each violation but those of `kept` as unconfirmed, since a lost row may refute it."""
        withdrawn = [message for message in self.violations if message not in kept.violations]
        self.unconfirmed = (withdrawn + self.unconfirmed)[:MAX_LISTED_VIOLATION_COUNT]
        self.unconfirmed_count += self.violation_count - kept.violation_count
        self.violations, self.violation_count = [*kept.violations], kept.violation_count

    def add_findings(self, other: "Check") -> None:
        """Add what `other` found in a part of the run."""
        self.violation_count += other.violation_count
        self.violations = (self.violations + other.violations)[:MAX_LISTED_VIOLATION_COUNT]
        self.unconfirmed_count += other.unconfirmed_count
        self.unconfirmed = (self.unconfirmed + other.unconfirmed)[:MAX_LISTED_VIOLATION_COUNT]
        self.omissions += other.omissions

    def to_dict(self) -> dict[str, Any]:
        derived = {"passed": self.passed, "result": self.result, "detail": self.detail}
        return dataclasses.asdict(self) | derived

    def format_lines(self) -> list[str]:
        printed = self.violations[:MAX_PRINTED_VIOLATION_COUNT]
        lines = [f"{self.promise} {_RESULT_LABELS[self.result]:8} {self.title}: {self.detail}"]
        lines += [f"    {message}" for message in printed]
        if self.violation_count > len(printed):
            lines.append(f"    and {self.violation_count - len(printed)} more")
        return lines + [f"    excused: {message}" for message in self.excuses]


@dataclass
class Verdict:
    path: str
    state: RunState
    checks: list[Check]
    quantities: dict[str, Any] = field(default_factory=dict)  # from `compute_quantities`

    @property
    def passed(self) -> bool:
        return all(check.passed for check in self.checks)

    @property
    def violation_count(self) -> int:
        return sum(check.violation_count for check in self.checks)

    def get_check(self, promise: str) -> Check:
        return {check.promise: check for check in self.checks}[promise]

    def to_dict(self) -> dict[str, Any]:
        return {
            "path": self.path,
            "state": self.state,
            "passed": self.passed,
            "violation_count": self.violation_count,
            "checks": [check.to_dict() for check in self.checks],
            "quantities": self.quantities,
        }

    def format_result(self) -> str:
        """Return one line: the number of violations and whatever limits the verdict."""
        parts = [_format_violation_count(self.violation_count)]
        if self.state != "finished":
            parts.append("the job failed" if self.state == "failed" else "the job has not ended")
        if partial_promises := [check.promise for check in self.checks if check.omissions]:
            parts.append(f"only partly checked: {', '.join(partial_promises)}")
        measures = {key: value for check in self.checks for key, value in check.measures.items()}
        covered_s = max((gap["covered_s"] for gap in measures.get("excused_gaps", ())), default=0)
        if covered_s > measures.get("limit_s", 0):
            parts.append(f"P4 excuses {covered_s:,.0f} s of coverage without a commit")
        if idle := [check.promise for check in self.checks if check.result == "not_applicable"]:
            parts.append(f"did not apply: {', '.join(idle)}")
        return "; ".join(parts)

    def format_text(self) -> str:
        lines = [line for check in self.checks for line in check.format_lines()]
        return "\n".join([*lines, f"{self.path}: {self.format_result()}"])


@dataclass
class SweepVerdict:
    """By job name: verdicts, the errors of unreadable jobs, and jobs that recorded nothing."""

    path: str
    jobs: dict[str, Verdict]
    errors: dict[str, str]
    unstarted_jobs: list[str]

    @property
    def passed(self) -> bool:
        return not self.errors and all(verdict.passed for verdict in self.jobs.values())

    @property
    def violation_count(self) -> int:
        return sum(verdict.violation_count for verdict in self.jobs.values())

    def to_dict(self) -> dict[str, Any]:
        return {
            "path": self.path,
            "passed": self.passed,
            "violation_count": self.violation_count,
            "jobs": {name: verdict.to_dict() for name, verdict in self.jobs.items()},
            "errors": self.errors,
            "unstarted_jobs": self.unstarted_jobs,
        }

    def format_result(self) -> str:
        verdicts = self.jobs.values()
        violating_count = sum(not verdict.passed for verdict in verdicts)
        scope = f"{violating_count} of " * bool(violating_count) + f"{len(verdicts)} jobs"
        parts = [f"{_format_violation_count(self.violation_count)} in {scope}"]
        counts = {
            "failed": sum(verdict.state == "failed" for verdict in verdicts),
            "not ended": sum(verdict.state == "unfinished" for verdict in verdicts),
            "only partly checked": sum(
                any(check.omissions for check in verdict.checks) for verdict in verdicts
            ),
            "unreadable": len(self.errors),
            "not started": len(self.unstarted_jobs),
        }
        return "; ".join(parts + [f"{count} {label}" for label, count in counts.items() if count])

    def format_text(self) -> str:
        lines = []
        for name, verdict in self.jobs.items():
            lines.append(f"{name}: {verdict.format_result()}")
            for check in verdict.checks:
                if not check.passed:
                    lines += [f"  {line}" for line in check.format_lines()]
        lines += [f"{name}: unreadable: {error}" for name, error in self.errors.items()]
        lines += [f"{name}: not started" for name in self.unstarted_jobs]
        return "\n".join([*lines, f"{self.path}: {self.format_result()}"])


def _format_violation_count(count: int) -> str:
    return {0: "no violation", 1: "1 violation"}.get(count, f"{count} violations")
