"""The names of the files and directories of a run and of a sweep (docs/reference/run-directory.md)."""

from pathlib import Path
from typing import TypeVar

Tensor = TypeVar("Tensor")

SCENARIO_FILE = "scenario.toml"
INPUTS_FILE = "inputs.json"
KEPT_DEFAULTS_FILE = "kept-defaults.json"  # of a job that descends from an earlier format
OPENED_FILE_LOG = "opened-files.jsonl"  # of format 4: the inputs that were found after the start
CODE_SNAPSHOT_DIRECTORY = "snapshot"
SNAPSHOT_MANIFEST_FILE = f"{CODE_SNAPSHOT_DIRECTORY}/manifest.json"
SNAPSHOT_INPUT_LOG = f"{CODE_SNAPSHOT_DIRECTORY}/inputs.jsonl"
SNAPSHOT_LISTING_FILE = f"{CODE_SNAPSHOT_DIRECTORY}/external.json"
SNAPSHOT_STORE = f"{CODE_SNAPSHOT_DIRECTORY}/files"
ARTIFACT_DIRECTORY = "artifacts"
WORKSPACE_PLAN_FILE = ".orbitsplit-workspace.json"  # in the directory of a task with factories
RUN_FILE = "run.json"
MACHINE_FILE = "machine.json"
STATUS_FILE = "status.json"
SUMMARY_FILE = "summary.json"
VERDICT_FILE = "verdict.json"
CHECKSUM_FILE = "checksums.sha256"
METRICS_FILE = "metrics.csv"
PROBE_CLIPS_FILE = "probe-clips.safetensors"
PROBE_LOGITS_FILE = "probe-logits.csv"
CONTACTS_FILE = "contacts.csv"
PARTIAL_CONTACTS_FILE = "contacts.partial.csv"  # its beginning, until the job ends
ARRIVALS_FILE = "arrivals.safetensors"  # only if clips arrive over time
MEASURES_FILE = "measures.json"
REPORT_FILE = "report.html"
PLAN_FILE = "plan.json"
VERSION_DIRECTORY = "versions"
BROADCAST_PREFIX = "broadcast/"  # of a version's tensors that belong to the user's algorithm
AUDIT_DIRECTORY = "audit"
MIGRATED_SUM_FILE = "migrated-sum.safetensors"  # of the open round, before its conversion
PAYLOAD_DIRECTORY = "payloads"
PAYLOAD_DIGEST_DIRECTORY = f"{PAYLOAD_DIRECTORY}/by-digest"
FIGURE_DIRECTORY = "figures"
FIGURE_NAMES = (
    *("recall_by_time", "recall_by_bytes", "recall_by_species", "time_to_target"),
    *("timeline", "inclusion_by_relay", "staleness_and_outcomes", "map", "loss_by_time"),
    "recall_by_region",
)
FIGURE_FORMATS = ("pdf", "png", "csv")
TENSORBOARD_DIRECTORY = "tensorboard"

NODE_DIRECTORY = "nodes"
FROZEN_PART_FILE = "frozen.bin"  # in a satellite's directory
DISCARDED_DIGESTS_FILE = "discarded-digests"  # likewise, after a rewind
SNAPSHOT_DIRECTORY = "snapshots"
HISTORY_DIRECTORY = "history"
LINK_DIRECTORY = "links"
EVENT_LOG = "events.log"
READER_LOG = f"{HISTORY_DIRECTORY}/reader.log"
AVAILABILITY_LOG = f"{LINK_DIRECTORY}/availability.log"
HISTORY_LOG_PATTERN = f"{HISTORY_DIRECTORY}/*.log"
RELAY_LOG_PATTERN = f"{HISTORY_DIRECTORY}/relay*.log"
LINK_LOG_PATTERN = f"{LINK_DIRECTORY}/*.log"
LOG_PATTERNS = (EVENT_LOG, HISTORY_LOG_PATTERN, LINK_LOG_PATTERN)
CLOCK_FILE = "clock.json"
WATERMARK_FILE = "watermark.json"
WRITTEN_LENGTHS_FILE = "written-lengths"  # of the history logs, until the job ends
FINAL_WATERMARK_FILE = "final-watermark.json"  # replaces the watermark when the job ends

CHECKPOINT_DIRECTORY = "checkpoints"
CHECKPOINT_BLOB_DIRECTORY = f"{CHECKPOINT_DIRECTORY}/blobs"
CHECKPOINT_MANIFEST_FILE = "manifest"
CHECKPOINT_COPY_DIRECTORY = f"{CHECKPOINT_DIRECTORY}/copy"  # from a cluster's worker
CHECKPOINT_COPY_SUFFIX = ".state"
CHECKPOINT_REQUEST_FILE = ".checkpoint-request.tmp"
REWIND_FILE = "rewind.json"
DAMAGED_LOG_DIRECTORY = "damaged-logs"  # has those that a cold start has cut, as they were
FORMER_SUMMARY_FILE = "former-summary.json"  # until an extension is complete
REPLAY_FAILURE_FILE = "replay-failure.txt"  # the reason of a resume's cold start
# Until a replay has caught up, this holds the interrupted job's `REPLAYED_ENTRIES`.
BACKUP_DIRECTORY = "before-replay"
DIVERGENCE_FILE = f"{BACKUP_DIRECTORY}/divergence.txt"
DRAIN_DIRECTORY = "drain"  # in the backup: the files of the versions that a rewind discards
# The backup of a replay that discarded versions, until the job has replaced them all.
REWOUND_DIRECTORY = "before-rewind"
SUPERSEDED_DIRECTORY = "superseded"  # the records of attempts that the job could not continue
UNPACKED_COPY_FILE = "unpacked-checkpoint.json"  # marks such records that never had disks
REPLAYED_ENTRIES = (
    NODE_DIRECTORY,
    SNAPSHOT_DIRECTORY,
    HISTORY_DIRECTORY,
    LINK_DIRECTORY,
    EVENT_LOG,
    CLOCK_FILE,
    WATERMARK_FILE,
)

CLUSTER_ID_FILE = "cluster-id"  # names a spanning job's directory on the workers
CLUSTER_AGENTS_FILE = "cluster-agents.json"
INTERRUPTED_DISK_DIRECTORY = "interrupted-disks"  # that a resume took from the workers
LOCK_FILE = ".orbitsplit-lock"
RUN_ID_FILE = ".orbitsplit-id"
LEASE_DIRECTORY = ".orbitsplit-leases"  # what the commands of `sweep --join` share
CACHE_DIRECTORY = ".orbitsplit-cache"
# For `watch`, in the cache or a joined command's directory: by job, the latest metrics and settings.
PROGRESS_DIRECTORY = "progress"
TRASH_DIRECTORY = ".orbitsplit-trash"
STAGING_DIRECTORY = ".orbitsplit-staging"

SWEEP_FILE = "sweep.json"
RESULTS_FILE = "results.csv"
JOB_DIRECTORY = "jobs"


def omit_broadcast(tensors: dict[str, Tensor]) -> dict[str, Tensor]:
    """Return the model's own tensors, given those of a version's file."""
    return {name: value for name, value in tensors.items() if not name.startswith(BROADCAST_PREFIX)}


def find_last_checkpoint(directory: Path) -> str:
    """Return the name of the latest complete checkpoint, which may be damaged, or no text."""
    paths = directory.glob(f"{CHECKPOINT_DIRECTORY}/*/{CHECKPOINT_MANIFEST_FILE}")
    copies = directory.glob(f"{CHECKPOINT_COPY_DIRECTORY}/*{CHECKPOINT_COPY_SUFFIX}")
    try:
        names = [*(path.parent.name for path in paths), *(path.stem for path in copies)]
    except FileNotFoundError:  # A running job has just deleted the directory.
        return ""
    return max(names, default="")


def list_core_directories(root: Path) -> list[Path]:
    """Return the directories of the nodes that can hold versions: the servers, or else the satellites."""
    directory = root / NODE_DIRECTORY
    return sorted(directory.glob("server-*")) or sorted(directory.glob("satellite-*"))


def find_record_root(run_directory: Path, name: str) -> Path:
    """Return the directory under which a reader finds the path or pattern `name`.

    During a replay the run's own disks and logs lag behind what its clients have seen.
    """
    backup = run_directory / BACKUP_DIRECTORY
    return backup if (backup / name.partition("/")[0]).exists() else run_directory
