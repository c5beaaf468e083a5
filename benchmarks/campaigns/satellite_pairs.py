"""Recovers every version without each pair of satellites' disks, and compares the bytes.

The jobs are: one without faults; one that loses two of the three archive holders again and again,
3W apart; and one whose launcher is killed, so that its disks are as they were in mid-round.
"""

import itertools
import math
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness import (
    PROGRAM,
    TINY_SCENARIO_PATH,
    Campaign,
    Job,
    create_parser,
    open_campaign,
    print_result,
)

import orbitsplit
from orbitsplit.backends.recovery import UNCONFIRMED_DIRECTORY, recover_versions


def read_version_files(directory: Path) -> dict[str, bytes]:
    paths = [*directory.glob("[0-9]*.json"), *directory.glob("[0-9]*.safetensors")]
    return {path.name: path.read_bytes() for path in paths}


def recover_without(
    job: Job, lost_names: tuple[str, ...], uses_command: bool
) -> tuple[dict[str, bytes], dict[str, bytes]]:
    """Return the committed and the unconfirmed files that only the other satellites' disks give."""
    with tempfile.TemporaryDirectory() as name:
        source, output = Path(name) / "run", Path(name) / "recovered"
        (source / "nodes").mkdir(parents=True)
        for disk in job.directory.glob("nodes/satellite-*"):
            if disk.name not in lost_names:
                (source / "nodes" / disk.name).symlink_to(disk.absolute())
        if uses_command:
            shutil.copy(job.directory / "run.json", source)
            command = [*PROGRAM, "recover", str(source), f"--output={output}"]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        else:
            recover_versions(source, output)
        return read_version_files(output), read_version_files(output / UNCONFIRMED_DIRECTORY)


def check_pairs(campaign: Campaign, job: Job, skips_empty_disks: bool) -> None:
    expected = read_version_files(job.directory / "versions")
    disks = sorted(job.directory.glob("nodes/satellite-*"))
    names = [disk.name for disk in disks if not skips_empty_disks or any(disk.iterdir())]
    pairs = list(itertools.combinations(names, 2))
    # After a kill and two losses, one disk may hold the last commit, which proves no quorum.
    is_interrupted = not (job.directory / "summary.json").exists()
    last_names = sorted(expected)[-2:] if is_interrupted else []
    for pair in pairs:
        try:
            recovered, unconfirmed = recover_without(job, pair, uses_command=pair == pairs[0])
            recovered = {name: unconfirmed.get(name) for name in last_names} | recovered
            wrong = sorted(name for name in expected if recovered.get(name) != expected[name])
            campaign.expect(not wrong, f"without {pair}, {wrong} are missing or differ", job)
        except (orbitsplit.JobError, subprocess.CalledProcessError) as error:
            campaign.expect(False, f"without {pair}: {error}", job)
    print_result(job=job.name, version_count=len(expected) // 2, pair_count=len(pairs))


def main() -> None:
    parser = create_parser(__doc__, TINY_SCENARIO_PATH)
    parser.add_argument("--losses", type=int, default=10, help="pairs of archive holders")
    parser.add_argument("--skip-empty-disks", action="store_true", help="they hold no copy")
    arguments = parser.parse_args()
    with open_campaign(arguments) as campaign:
        with campaign.start_job("no_faults") as job:
            if not campaign.expect_success(job):
                return
            check_pairs(campaign, job, arguments.skip_empty_disks)
            period_s = math.ceil(3 * job.run.info["pass_window_s"]) + 1

        settings = [
            "stop.max_versions=100000",
            f"stop.max_time_s={period_s * arguments.losses + 1}",
            f"faults=[{{at_s = {period_s}, every_s = {period_s}, disk = 'empty', duration_s = 600,"
            " targets = ['archive', 'archive']}]",
        ]
        with campaign.start_job("archive_losses", settings) as job:
            if campaign.expect_success(job):
                summary = job.read_summary()
                loss_count = len(summary["faults"])
                campaign.expect(loss_count == arguments.losses, f"{loss_count} pairs lost", job)
                campaign.expect(not summary["cold_start_count"], "it needed a cold start", job)
                check_pairs(campaign, job, arguments.skip_empty_disks)

        with campaign.start_job("interrupted", ["stop.max_versions=100000"]) as job:
            if campaign.expect_kill(job, 5.5):
                check_pairs(campaign, job, arguments.skip_empty_disks)


if __name__ == "__main__":
    main()
