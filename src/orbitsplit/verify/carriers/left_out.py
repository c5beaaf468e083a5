"""F2 with carriers: a job that is long enough for a connected fleet has every relay in its result.

Carriers can keep every deadline while the stop rule ends the job before a relay's first cycle.
"""

import numpy as np

from orbitsplit.scenario import Scenario
from orbitsplit.units import SECOND_US
from orbitsplit.verify.carriers.bounds import DeliveryBounds
from orbitsplit.verify.inclusion_bound import ATTEMPT_COUNT, count_attempt_versions
from orbitsplit.verify.inclusion_waits import report_unjudged_relays
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

CYCLE_COUNT = ATTEMPT_COUNT + 1  # The connected bound's two turns take as many passes as one.
VERSIONS_PER_ATTEMPT = 3  # P4 lets a cycle last 3W, and a round W.


def count_complete_job_versions(scenario: Scenario, relay_count: int) -> int:
    """Return from how many versions on a job must have included every relay."""
    return ATTEMPT_COUNT * VERSIONS_PER_ATTEMPT * count_attempt_versions(scenario, relay_count)


def check_left_out_relays(
    records: RunRecords, bounds: DeliveryBounds, relays: list[int], check: Check
) -> None:
    """`relays` could train, are in no version up to the final one, and have missed no deadline."""
    scenario = records.scenario
    min_version_count = count_complete_job_versions(scenario, records.node_table.relay_count)
    if records.is_finished and records.final_version >= min_version_count:
        starts_us = dict.fromkeys(relays, 0)  # A wait begins again after an invalid result.
        for row in records.work.outcomes.invalid_results:
            if row.relay in starts_us and row.time_us < records.stop_us:
                starts_us[row.relay] = max(starts_us[row.relay], row.time_us)
        left_out = [item for item in relays if _has_cycles(records, bounds, item, starts_us[item])]
        for relay in left_out:
            check.add_violation(
                f"relay-{relay} had at least {2 * CYCLE_COUNT} passes from "
                f"{format_time(starts_us[relay])} on, but is in none of the "
                f"{records.final_version} versions, because training stopped at "
                f"{format_time(records.stop_us)}, before the bound of its carriers; "
                "extend [stop], raise round.max_staleness_versions, or add stations or crosslinks"
            )
        relays = sorted(set(relays).difference(left_out))
    report_unjudged_relays(relays, check)


def _has_cycles(records: RunRecords, bounds: DeliveryBounds, relay: int, start_us: int) -> bool:
    """Return whether a pass, a training and a later pass fit `CYCLE_COUNT` times before the stop."""
    sensors = records.availability.select_relay(relay, assumes_sensors=False)
    starts_s = np.append(bounds.list_pass_starts_us(relay) / SECOND_US, [np.inf] * 2)
    planned_s = np.array([records.facts.training_duration_s])
    index = int(np.searchsorted(starts_s, start_us / SECOND_US))
    for _ in range(CYCLE_COUNT):
        (trained_s,) = sensors.compute_results_s(starts_s[index : index + 1], planned_s)
        index = int(np.searchsorted(starts_s, trained_s)) + 1
        if starts_s[index - 1] * SECOND_US >= records.stop_us:
            return False
    return True
