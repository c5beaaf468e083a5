"""Measures fairness under an upload burst, beside `first_come` admission and unconstrained links.

The slow relays are those of the regions with `exclusive_species`. A relay's merge weight is the
sum of its shares of each version's total. Recalls are means over the last 10 versions.
"""

import itertools
import json
import statistics
from functools import partial
from typing import Any

import msgspec
import numpy as np
from harness import SCENARIO_DIRECTORY, Campaign, Job, create_parser, open_campaign, print_result

import orbitsplit
from orbitsplit.records.events import ContributionAcknowledged, UploadSent
from orbitsplit.records.run import Run

AMPLE_KBIT_S = 20000
RECALL_VERSION_COUNT = 10
MAX_WAIT_VERSIONS = 8
MIN_RATIO = 0.8
MIN_ACCEPTED_FRACTION = 0.9


def list_unconstrained_settings(scenario: orbitsplit.Scenario) -> list[str]:
    """Return settings that lift the satellites' budgets and remove the regions' own rates."""
    tables = [
        ", ".join(
            f"{key} = {json.dumps(value)}"
            for key, value in msgspec.to_builtins(region).items()
            if value is not None and not key.startswith(("relay_uplink", "relay_downlink"))
        )
        for region in scenario.fleet.regions
    ]
    return [
        f"fleet.regions=[{', '.join('{' + table + '}' for table in tables)}]",
        f"links.satellite_uplink_kbit_s={AMPLE_KBIT_S}",
        f"links.satellite_downlink_kbit_s={AMPLE_KBIT_S}",
    ]


def measure_fairness(run: Run) -> dict[str, Any]:
    regions = run.settings["fleet"]["regions"]
    is_slow = np.array(
        [bool(regions[index].get("exclusive_species")) for index in run.info["relay_regions"]]
    )
    species = [index for region in regions for index in region.get("exclusive_species", ())]
    last_version = run.settings["stop"]["max_versions"]
    shares = np.zeros((last_version + 1, len(is_slow)))
    for manifest in run.manifests[1 : last_version + 1]:
        entries = manifest["contributions"]
        total_weight = sum(entry["weight"] for entry in entries)
        for entry in entries:
            relay = int(entry["relay"].removeprefix("relay-"))
            shares[manifest["version"], relay] += entry["weight"] / total_weight
    waits = [np.diff([0, *np.flatnonzero(column), last_version + 1]) for column in shares.T]
    uploaded, acknowledged = set(), set()
    for row in run.read_history():
        if isinstance(row, UploadSent) and row.is_last_part:
            uploaded.add((row.relay, row.base_version))
        elif isinstance(row, ContributionAcknowledged):
            acknowledged.add((row.relay, row.base_version))
    metrics = run.metrics[: last_version + 1][-RECALL_VERSION_COUNT:]

    def compute_ratio(values: np.ndarray) -> float:
        return float(values[is_slow].mean() / values[~is_slow].mean())

    return {
        "max_wait_versions": int(max(wait.max() for wait in waits)),
        "inclusion_ratio": compute_ratio((shares > 0).sum(axis=0)),
        "weight_ratio": compute_ratio(shares.sum(axis=0)),
        "accepted_fraction": len(uploaded & acknowledged) / len(uploaded),
        "mean_staleness": statistics.mean(row["mean_staleness"] for row in metrics),
        "macro_recall": statistics.mean(row["macro_recall"] for row in metrics),
        "exclusive_recall": statistics.mean(
            row[f"recall_{index}"] for row in metrics for index in species
        ),
    }


def has_only_starved_relays(job: Job) -> bool:
    """Wait for the baseline's `job`. Return whether it finished, and violated only F2's bound."""
    if job.wait_for_exit() != 1 or (job.run.summary or {}).get("status") != "finished":
        return False
    violations = [text for check in job.read_checks() for text in check["violations"]]
    return bool(violations) and all("the bound on its wait" in text for text in violations)


def run_job(
    campaign: Campaign, variants: dict[str, list[str]], key: tuple[int, str]
) -> dict[str, Any] | None:
    seed, variant = key
    with campaign.start_job(f"{variant}-{seed}", (f"seed={seed}", *variants[variant])) as job:
        if not (
            (variant == "first_come" and has_only_starved_relays(job))
            or campaign.expect_success(job)
        ):
            return None
        result = print_result(
            seed=seed,
            variant=variant,
            peak_uplink_fraction=job.read_measures("F2")["peak_uplink_fraction"],
            **measure_fairness(job.run),
        )
        if variant == "longest_unserved":
            for field, is_met in (
                ("max_wait_versions", result["max_wait_versions"] <= MAX_WAIT_VERSIONS),
                ("inclusion_ratio", result["inclusion_ratio"] >= MIN_RATIO),
                ("weight_ratio", result["weight_ratio"] >= MIN_RATIO),
                ("accepted_fraction", result["accepted_fraction"] >= MIN_ACCEPTED_FRACTION),
            ):
                campaign.expect(is_met, f"{field} = {result[field]}", job)
        return result


def main() -> None:
    parser = create_parser(__doc__, SCENARIO_DIRECTORY / "burst.toml")
    parser.add_argument("--seeds", type=int, default=3)
    arguments = parser.parse_args()
    variants = {
        "longest_unserved": ["admission.policy=longest_unserved"],
        "first_come": ["admission.policy=first_come"],
        "unconstrained": list_unconstrained_settings(
            orbitsplit.load_scenario(arguments.scenario, arguments.set)
        ),
    }
    with open_campaign(arguments) as campaign:
        keys = list(itertools.product(range(1, arguments.seeds + 1), variants))
        results = campaign.map_jobs(partial(run_job, campaign, variants), keys)
        if len(results) < len(keys):
            return
        recalls = {
            variant: statistics.mean(
                result["exclusive_recall"] for result in results if result["variant"] == variant
            )
            for variant in variants
        }
        campaign.expect(
            recalls["longest_unserved"] >= MIN_RATIO * recalls["unconstrained"],
            f"the exclusive species' recalls are {recalls}",
        )
        print_result(
            **{f"{variant}_exclusive_recall": recall for variant, recall in recalls.items()},
            failure_count=campaign.failure_count,
        )


if __name__ == "__main__":
    main()
