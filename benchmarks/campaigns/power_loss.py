"""Kills a job at random progress, damages what it had not synced, and resumes it.

This imitates a power loss: each log keeps its synced bytes, and the rest is kept, cut, zeroed to its
end or zeroed in the middle. The record is verified before and after each resume. Each
is a cold start or, with `--replay`, must lead to an uninterrupted job's history.
"""

import random
from functools import partial
from pathlib import Path

import msgspec
from harness import (
    TINY_SCENARIO_PATH,
    Campaign,
    Job,
    create_parser,
    list_checkpoint_settings,
    open_campaign,
    print_result,
)
from version_gate import VersionGate

import orbitsplit
from orbitsplit.experiment.job.coordinator import SYNCED_EVENTS
from orbitsplit.records.layout import LOG_PATTERNS, WATERMARK_FILE
from orbitsplit.records.log import encode_frame, read_rows
from orbitsplit.records.watermark import read_watermark

DAMAGE_KINDS = ("none", "cut_all", "cut", "zero_tail", "zero_middle")


def damage_file(path: Path, synced_byte_count: int, generator: random.Random) -> None:
    data, kind = path.read_bytes(), generator.choice(DAMAGE_KINDS)
    start, end = sorted(generator.randint(synced_byte_count, len(data)) for _ in range(2))
    contents = {
        "none": data,
        "cut_all": data[:synced_byte_count],
        "cut": data[:end],
        "zero_tail": data[:start] + bytes(len(data) - start),
        "zero_middle": data[:start] + bytes(end - start) + data[end:],
    }
    path.write_bytes(contents[kind])


def measure_synced_events(path: Path) -> int:
    """Return the end offset of the last row that the job syncs as soon as it is written."""
    offset = synced_offset = 0
    for row in read_rows(path):
        offset += len(encode_frame([row]))
        synced_offset = offset if isinstance(row, SYNCED_EVENTS) else synced_offset
    return synced_offset


def damage_unsynced_files(job: Job, generator: random.Random) -> None:
    if (watermark := read_watermark(job.directory)) is None:
        return
    rebooted = msgspec.structs.replace(watermark, boot_id="before the power loss")
    (job.directory / WATERMARK_FILE).write_bytes(msgspec.json.encode(rebooted))
    for pattern in (*LOG_PATTERNS, "status.json", "metrics.csv", "contacts.csv"):
        for path in sorted(job.directory.glob(pattern)):
            name = str(path.relative_to(job.directory))
            byte_count = watermark.byte_counts.get(name, 0)
            if name == "events.log":
                byte_count = max(byte_count, measure_synced_events(path))
            damage_file(path, byte_count, generator)


def run_job(
    campaign: Campaign, loss_count: int, version_count: int, is_replayed: bool, seed: int
) -> None:
    settings = list_checkpoint_settings(seed) if is_replayed else [f"seed={seed}"]
    generator = random.Random(seed)
    gate = VersionGate(campaign.directory / f"gate-{seed}")
    gate.allow_versions(version_count - 1)
    with campaign.start_job(
        f"power-loss-{seed}", settings, environment=gate.environment
    ) as first_job:
        job, seen_digests = first_job, []
        for version in sorted(generator.sample(range(1, version_count * 2 // 3), loss_count)):
            job.wait_for_own_status()
            if not campaign.expect_kill(job, version + generator.random()):
                first_job.has_failure = True
                return
            seen_digests.append(job.read_digests())
            damage_unsynced_files(job, generator)
            verdict = orbitsplit.verify_run(job.directory)
            campaign.expect(verdict.passed, verdict.format_text(), first_job)
            orbitsplit.read_status(job.directory)
            job = campaign.resume_job(job, settings, is_cold=not is_replayed)
        gate.allow_versions()
        if not campaign.expect(job.wait_for_exit() == 0, job.read_log_tail(), first_job):
            return
        digest_count = len(job.read_digests())
        campaign.expect(
            job.has_kept_versions(seen_digests) and len(job.run.metrics) == digest_count,
            "a version or a row of metrics.csv was lost",
            first_job,
        )
        if is_replayed:
            first_job.has_failure |= not campaign.expect_uninterrupted_result(job, settings)
        print_result(
            seed=seed,
            loss_count=len(seen_digests),
            version_count=digest_count - 1,
            unconfirmed_count=sum(check["unconfirmed_count"] for check in job.read_checks()),
        )


def main() -> None:
    parser = create_parser(__doc__, TINY_SCENARIO_PATH)
    parser.add_argument("--seeds", type=int, default=10)
    parser.add_argument("--versions", type=int, default=30, help="of each job")
    parser.add_argument("--losses", type=int, default=4, help="for each job")
    parser.add_argument("--replay", action="store_true", help="resume exactly, not by a cold start")
    arguments = parser.parse_args()
    arguments.set += ["stop.target_macro_recall=0", f"stop.max_versions={arguments.versions}"]
    with open_campaign(arguments) as campaign:
        run_seed = partial(
            run_job, campaign, arguments.losses, arguments.versions, arguments.replay
        )
        campaign.map_jobs(run_seed, range(1, arguments.seeds + 1))


if __name__ == "__main__":
    main()
