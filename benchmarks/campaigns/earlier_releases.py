"""Earlier releases write runs and sweeps, which this one reads, recovers, resumes and extends.

Each PROGRAM is the `orbitsplit` command of one release, the oldest first. Each writes a finished
and an interrupted run. Several in turn also resume one sweep, extend it and add a seed to it.
No stored version may change, and every command must exit with 0.
"""

import shutil
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path

from damage_matrix import SCENARIO_PATH, list_holders, read_versions
from forked_commands import run_forked_command
from harness import Campaign, Job, create_parser, open_campaign, print_result

from orbitsplit import load_run

VERSION_STEP = 4  # by which each command raises `stop.max_versions`


def list_runs(directory: Path) -> list[Path]:
    runs = sorted(directory.glob("jobs/*")) or [directory]
    return [run for run in runs if (run / "versions/000000.json").exists()]


def read_kept_versions(directory: Path) -> dict[Path, bytes]:
    """Return the files of the versions up to each job's final one."""
    return {
        run / "versions" / name: content
        for run in list_runs(directory)
        for name, content in read_versions(run / "versions").items()
        if int(name[:6]) <= (load_run(run).summary or {}).get("version_count", int(name[:6]))
    }


def check_readers(campaign: Campaign, directory: Path) -> None:
    commands = [("status", directory), ("verify", directory)]
    for command in commands + [("history", run) for run in list_runs(directory)]:
        output = run_forked_command(*command)
        campaign.expect(
            output.exit_status == 0, f"{command}: {output.stdout[-900:]}{output.stderr}"
        )
    for run in list_runs(directory):
        copy, destination = (directory.with_suffix(suffix) for suffix in (".copy", ".recovered"))
        shutil.copytree(run, copy, ignore=shutil.ignore_patterns("versions"))
        for disk_path in list_holders(copy)[:2]:
            shutil.rmtree(disk_path.parent)
        output = run_forked_command("recover", copy, "--output", destination)
        is_whole = read_versions(destination).items() >= read_versions(run / "versions").items()
        campaign.expect(output.exit_status == 0 and is_whole, f"recover {run}: {output}")
        for path in (copy, destination):
            shutil.rmtree(path, ignore_errors=True)


def run_chain(
    campaign: Campaign, scenario_path: Path, programs: Sequence[str], is_interrupted: bool
) -> None:
    """One program writes a run, and several a sweep. `is_interrupted` kills the last one."""
    directory = Path(campaign.directory, f"case-{len(list(campaign.directory.glob('*.log')))}")
    is_sweep, failure_count = len(programs) > 1, campaign.failure_count
    sweep_path = directory.with_suffix(".toml")

    def format_command(version_count: int) -> list[str]:
        settings = [f"stop.max_versions={version_count}"]
        if is_sweep:
            return campaign.format_command(directory, settings, (), "sweep", sweep_path)
        return campaign.format_command(directory, settings, ["--resume"] * directory.exists())

    exit_statuses = []
    for count, program in enumerate(programs, 1):
        seeds, version_count = list(range(1, count + 1)), count * VERSION_STEP
        sweep_path.write_text(f'base = "{scenario_path}"\ngrid.seed = {seeds}\n')
        job = Job(directory, [program, *format_command(version_count)[3:]], campaign.timeout_s)
        if is_interrupted and count == len(programs):
            pattern = f"{'jobs/*/' * is_sweep}versions/{version_count - 2:06d}.json"
            job.wait_until(lambda pattern=pattern: any(directory.glob(pattern)))
            job.kill()
        exit_statuses.append(job.wait_for_exit())
    # Release ce4b07bf refuses some sweeps of its predecessors with 2. This release must not.
    expected_statuses = {-signal.SIGKILL if is_interrupted else 0, *[2] * is_sweep}
    campaign.expect(exit_statuses[-1] in expected_statuses, job.read_log_tail())
    check_readers(campaign, directory)
    for limit in (version_count, version_count + VERSION_STEP):
        kept = read_kept_versions(directory)
        result = subprocess.run(format_command(limit), capture_output=True, text=True, check=False)
        counts = [
            (load_run(run).summary or {}).get("version_count") for run in list_runs(directory)
        ]
        campaign.expect(
            result.returncode == 0
            and counts == [limit] * len(programs)
            and read_kept_versions(directory).items() >= kept.items(),
            f"{directory} to version {limit}: {counts} {result.stdout}{result.stderr[-900:]}",
        )
    check_readers(campaign, directory)
    has_passed = campaign.failure_count == failure_count
    formulas = load_run(list_runs(directory)[0]).summary.get("formulas") if has_passed else None
    print_result(
        programs=programs, exit_statuses=exit_statuses, has_passed=has_passed, formulas=formulas
    )


def main() -> None:
    parser = create_parser(__doc__, SCENARIO_PATH)
    parser.set_defaults(processes=1, timeout_s=300)
    parser.add_argument("programs", nargs="+", metavar="PROGRAM")
    parser.add_argument("--no-sweeps", action="store_true")
    arguments = parser.parse_args()
    programs = arguments.programs
    sweep_chains = [programs, programs[::2], programs[1::2], programs[-2:]]
    chains = [[program] for program in programs]
    chains += [chain for chain in sweep_chains if len(chain) > 1 and not arguments.no_sweeps]
    with open_campaign(arguments) as campaign:
        for chain in chains:
            for is_interrupted in (False, True):
                run_chain(campaign, arguments.scenario.resolve(), chain, is_interrupted)


if __name__ == "__main__":
    main()
