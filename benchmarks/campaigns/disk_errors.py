"""Corrupts nodes' databases and fills the file system. Each case needs a repair or a clear error.

`corrupt_live` and `corrupt_stopped` overwrite bytes on two replicas and a relay, under the running
job or before a cold start; the job must finish. `full` runs in a tmpfs, in a private mount
namespace, that another program fills after the job's check of the free space; the job must name the
cause, and finish once it is resumed on a larger disk.
"""

import contextlib
import itertools
import random
import re
from functools import partial

from harness import TINY_SCENARIO_PATH, Campaign, Job, create_parser, open_campaign, print_result
from version_gate import VersionGate

CASES = ("corrupt_live", "corrupt_stopped", "full")
MIN_TMPFS_KIB = 200
MAX_VERSION_BEFORE_FAULT = 6
TMPFS_SCRIPT = """
mount_point=$1 size_kib=$2 copy=$3 limit_path=$4; shift 4
filler_kib=65536
mount -t tmpfs -o size=$((size_kib + filler_kib))k tmpfs "$mount_point" || exit 99
(
    until [ -e "$mount_point/run/run.json" ]; do sleep 0.005; done
    head -c ${filler_kib}K /dev/zero >"$mount_point/filler" 2>/dev/null
    rm "$limit_path"
) &
"$@"; exit_status=$?
cp -a "$mount_point/run" "$copy"; exit $exit_status
"""


def corrupt_disks(job: Job, generator: random.Random) -> str:
    """Damage two replicas' and a relay's files in a way drawn by `generator`, and return it."""
    damage = generator.choice(("header", "scattered_bytes", "truncation", "random_content"))
    replicas = (job.run.status or {}).get("replicas") or ["satellite-0", "satellite-1"]
    for name in (*generator.sample(replicas, 2), "relay-0"):
        for path in job.directory.glob(f"nodes/{name}/node.store"):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as stream:
                byte_count = path.stat().st_size
                if damage == "truncation":
                    stream.truncate(byte_count // 2)
                elif damage == "scattered_bytes":
                    for offset in generator.sample(range(byte_count), byte_count // 2000):
                        stream.seek(offset)
                        stream.write(generator.randbytes(1))
                else:
                    stream.write(generator.randbytes(100 if damage == "header" else byte_count))
    return damage


def create_gate(campaign: Campaign, case: str, seed: int) -> VersionGate:
    gate = VersionGate(campaign.directory / f"gate-{case}-{seed}")
    gate.allow_versions(MAX_VERSION_BEFORE_FAULT)
    return gate


def run_corruption(campaign: Campaign, case: str, seed: int) -> None:
    settings, generator = [f"seed={seed}"], random.Random(seed)
    gate = create_gate(campaign, case, seed)
    with campaign.start_job(f"{case}-{seed}", settings, environment=gate.environment) as job:
        job.wait_until(lambda: job.has_version(3) and (job.run.status or {}).get("replicas"))
        is_running = job.kill() if case == "corrupt_stopped" else job.is_running()
        if not campaign.expect(is_running, "it ended before the corruption", job):
            return
        damage = corrupt_disks(job, generator)
        gate.allow_versions()
        final_job = (
            campaign.resume_job(job, settings, is_cold=True) if case == "corrupt_stopped" else job
        )
        job.has_failure = not campaign.expect_success(final_job)
        if not job.has_failure:
            fault_count = len(job.read_summary()["unplanned_faults"])
            print_result(case=case, seed=seed, damage=damage, unplanned_fault_count=fault_count)


def run_full_disk(campaign: Campaign, seed: int) -> None:
    settings = [f"seed={seed}"]
    with campaign.start_job(f"unlimited-{seed}", settings) as reference:
        if not campaign.expect_success(reference):
            return
        paths = [path for path in reference.directory.rglob("*") if path.is_file()]
        required_kib = sum(path.stat().st_size for path in paths) // 1024
    size_kib = random.Random(seed).randint(MIN_TMPFS_KIB, max(required_kib, MIN_TMPFS_KIB))
    directory, mount_point = (campaign.directory / f"{name}-{seed}" for name in ("full", "tmpfs"))
    mount_point.mkdir()
    gate = create_gate(campaign, "full", seed)
    command = ["unshare", "--map-root-user", "--mount", "--pid", "--kill-child", "--mount-proc"]
    command += ["sh", "-c", TMPFS_SCRIPT, "sh", str(mount_point), str(size_kib), str(directory)]
    command += [str(gate.limit_path), *campaign.format_command(mount_point / "run", settings)]
    job = Job(directory, command, campaign.timeout_s, gate.environment)
    exit_status, log = job.wait_for_exit(), job.log_path.read_text()
    gate.allow_versions()
    is_clear = re.search("No space left on device", log) and "Traceback" not in log
    campaign.expect(
        exit_status == 1 and bool(is_clear),
        f"exit status {exit_status} in {size_kib} KiB\n{job.read_log_tail()}",
        job,
    )
    campaign.expect_no_violation(job)
    version_count = len(job.run.list_manifest_paths())
    if campaign.expect_success(campaign.resume_job(job, settings)):
        print_result(case="full", seed=seed, size_kib=size_kib, version_count=version_count)


def run_case(campaign: Campaign, key: tuple[str, int]) -> None:
    case, seed = key
    if case == "full":
        run_full_disk(campaign, seed)
    else:
        run_corruption(campaign, case, seed)


def main() -> None:
    parser = create_parser(__doc__, TINY_SCENARIO_PATH)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--seeds", type=int, default=12)
    parser.add_argument("--versions", type=int, default=30, help="of each job")
    arguments = parser.parse_args()
    arguments.set.append(f"stop.max_versions={arguments.versions}")
    with open_campaign(arguments) as campaign:
        keys = itertools.product(arguments.cases, range(1, arguments.seeds + 1))
        campaign.map_jobs(partial(run_case, campaign), keys)


if __name__ == "__main__":
    main()
