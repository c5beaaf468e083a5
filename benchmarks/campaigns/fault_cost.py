"""Compares the CPU time per trained clip of a scenario with faults and of its base scenario.

Both run for the same number of versions, alternately and one at a time.
"""

import statistics

from harness import SCENARIO_DIRECTORY, create_parser, open_campaign, print_result

MAX_RATIO = 1.3


def main() -> None:
    parser = create_parser(__doc__, SCENARIO_DIRECTORY / "faults.toml")
    parser.add_argument("--base-scenario", default=SCENARIO_DIRECTORY / "lab.toml")
    parser.add_argument("--versions", type=int, default=40, help="of each job")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    settings = ["stop.target_macro_recall=0", f"stop.max_versions={arguments.versions}"]
    scenarios = {"base": arguments.base_scenario, "faults": arguments.scenario}
    costs_us: dict[str, list[float]] = {name: [] for name in scenarios}
    with open_campaign(arguments) as campaign:
        for _ in range(arguments.repeats):
            for name, path in scenarios.items():
                arguments.scenario = path
                with campaign.start_job(name, settings) as job:
                    if not campaign.expect_success(job):
                        return
                    summary = job.read_summary()
                cpu_s, clip_count = summary["cpu_time_s"], summary["trained_clip_count"]
                costs_us[name].append(1e6 * cpu_s / clip_count)
                print_result(
                    job=name, cpu_s=cpu_s, clip_count=clip_count, cpu_us_per_clip=costs_us[name][-1]
                )
        ratio = statistics.median(costs_us["faults"]) / statistics.median(costs_us["base"])
        print_result(ratio=ratio)
        campaign.expect(ratio <= MAX_RATIO, f"ratio = {ratio:.2f}")


if __name__ == "__main__":
    main()
