"""The result of each of P4's rules in a job with carriers."""

from collections.abc import Callable

from orbitsplit.records.layout import LINK_LOG_PATTERN
from orbitsplit.verify.progress import describe_unknown_voters, report_turned_off_rules
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

RULES = (1, 2, 3, 4, 5)
Miss = tuple[int, int, int | None]  # the rule, with 2 for 1, the start of the wait, and the relay


class RuleResults:
    def __init__(
        self, records: RunRecords, check: Check, is_certain: Callable[[Miss], bool]
    ) -> None:
        """`is_certain` returns whether a miss remains if the unlogged voters lacked a quorum."""
        self._is_certain = is_certain
        self.misses: set[Miss] = set()
        self._records, self.check = records, check
        self._results = dict.fromkeys(RULES, "not_applicable")
        self._results |= report_turned_off_rules(records, check, RULES)

    def apply_rule(self, rule: int) -> None:
        if self._results[rule] == "not_applicable":
            self._results[rule] = "kept"

    def report_miss(
        self,
        rule: int,
        start_us: float,
        end_us: float,
        due: tuple[float, float],
        message: str,
        relay: int | None = None,
    ) -> None:
        """Report a wait from `start_us` to `end_us`, whose clock ran within `due`.

        A wait of rule 5 has a `relay`. Unless `due` is empty or the rule is 3, the link logs have
        the losses and routes on which its deadline depends.
        """
        self.misses.add(miss := (max(rule, 2), int(start_us), relay))
        if not self._is_certain(miss):
            self.check.omissions.append(describe_unknown_voters(f"rule {rule}: {message}"))
            return
        records, names = self._records, [LINK_LOG_PATTERN] if rule != 3 and due[0] < due[1] else []
        if relay is None:
            names += records.list_refuting_logs(rule, int(start_us), int(due[1]))
        else:
            names += records.list_relay_logs([relay])
        has_log_gap = records.interruptions.has_gap(int(start_us), int(end_us), *names)
        self.check.add_finding(f"rule {rule}: {message}", has_log_gap)
        if not has_log_gap:
            self._results[rule] = "violated"

    def report_results(self) -> None:
        check = self.check
        if idle_rules := [rule for rule, item in self._results.items() if item == "not_applicable"]:
            check.notes.append(f"rules that never applied: {', '.join(map(str, idle_rules))}")
        check.applies = len(idle_rules) < len(RULES)
        check.measures["rule_results"] = {str(rule): item for rule, item in self._results.items()}
