"""Fires every kind of fault on every trigger and tier, and compares the digests across placements.

Each job holds one fault and repeats it once per trigger, more than 3W apart, so that the job stays
within the promises. Every fault must fire, and no `[runtime]` key or process count may change a
version or the list of fired faults.
"""

import itertools
import typing
from functools import partial
from typing import Any

from harness import TINY_SCENARIO_PATH, Campaign, create_parser, open_campaign, print_result

from orbitsplit.scenario.sections.control import Trigger

TRIGGERS = (None, *typing.get_args(Trigger))
PERIOD_S = 3000
TIER_TARGETS = {
    "satellites": "targets = ['aggregator', 'replica']",
    "relays": "targets = ['relays'], fraction = 0.5",
    "sensors": "targets = ['sensors'], fraction = 0.5",
}
KINDS = {
    "crash_intact": "kind = 'crash', disk = 'intact'",
    "crash_empty": "kind = 'crash', disk = 'empty'",
    "crash_old": "kind = 'crash', disk = 'old'",
    "pause": "kind = 'pause'",
    "outage": "kind = 'link_outage'",
    "slow_link": "kind = 'link_outage', rate_factor = 0.1",
}
FAULTS = {
    **{
        f"{tier}.{kind}": f"{KINDS[kind]}, {TIER_TARGETS[tier]}, duration_s = 200"
        for tier, kind in itertools.product(TIER_TARGETS, KINDS)
        if tier != "sensors" or kind not in ("crash_empty", "crash_old")  # sensors have no disk
    },
    "satellites.partition": f"kind = 'partition', {TIER_TARGETS['satellites']}, duration_s = 900",
    "sensors.move": f"kind = 'move', {TIER_TARGETS['sensors']}",
}
PLACEMENTS = {
    "one_process": ((), ("--processes=1",)),
    "default": ((), ()),
    "three_processes": ((), ("--processes=3",)),
    "no_lookahead": (("runtime.cell_lookahead=false",), ()),
    "no_shared_memory": (("runtime.shared_memory=false",), ()),
}
FIELD_CONDITIONS = (
    "links.loss_fraction=0.01",
    "links.duplicate_fraction=0.02",
    "links.contact_failure_fraction=0.05",
    "links.contact_early_end_fraction=0.1",
    "links.impairments=[{tier = 'sensor', late_fraction = 0.05, latency_s = 0.5}]",
    "sensors.awake_fraction=0.9",
    "mobility.mobile_fraction=0.3",
    "mobility.mean_dwell_s=300",
    "mobility.unannounced_fraction=0.5",
)


def list_settings(name: str, seed: int) -> list[str]:
    """Odd seeds have ideal links. Even seeds add `FIELD_CONDITIONS`."""
    tables = [
        f"{{{FAULTS[name]}, at_s = {600 + index * PERIOD_S}"
        + (f", trigger = '{trigger}'" if trigger else "")
        + (", occurrence = 2, delay_s = 3, jitter_s = 10}" if trigger == TRIGGERS[-1] else "}")
        for index, trigger in enumerate(TRIGGERS)
    ]
    return [
        f"seed={seed}",
        f"faults=[{', '.join(tables)}]",
        "stop.max_versions=100000",
        f"stop.max_time_s={len(TRIGGERS) * PERIOD_S}",
        *(() if seed % 2 else FIELD_CONDITIONS),
    ]


def compare_placements(campaign: Campaign, placements: list[str], key: tuple[str, int]) -> None:
    name, seed = key
    expected: tuple[list[str], Any] | None = None
    for placement in placements:
        settings, options = PLACEMENTS[placement]
        with campaign.start_job(
            f"{name}-{seed}-{placement}", [*list_settings(name, seed), *settings], options
        ) as job:
            if not campaign.expect_success(job):
                return
            summary = job.read_summary()
            for field in ("unfired_faults", "unplanned_faults"):
                campaign.expect(not summary[field], f"{field} = {summary[field]}", job)
            actual = (job.read_digests(), summary["faults"])
            expected = expected or actual
            campaign.expect(actual == expected, f"the result differs from {placements[0]}'s", job)
    print_result(fault=name, seed=seed, version_count=summary["version_count"])


def main() -> None:
    parser = create_parser(__doc__, TINY_SCENARIO_PATH)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--placements", nargs="+", choices=PLACEMENTS, default=list(PLACEMENTS))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2])
    arguments = parser.parse_args()
    with open_campaign(arguments) as campaign:
        keys = itertools.product(arguments.faults, arguments.seeds)
        campaign.map_jobs(partial(compare_placements, campaign, arguments.placements), keys)


if __name__ == "__main__":
    main()
