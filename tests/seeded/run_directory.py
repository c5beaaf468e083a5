"""Writes a trial, which ran in memory, as a run directory for `verify` and for people."""

import json

import numpy as np

from orbitsplit.backends.node_disk import NodeDisk
from orbitsplit.backends.recovery import install_frozen_part, write_version
from orbitsplit.experiment.job.summary import describe_run, record_arrivals
from orbitsplit.records.availability_digest import (
    AVAILABILITY_DIGEST_KEY,
    compute_availability_digest,
)
from orbitsplit.records.files import format_version_stem
from orbitsplit.records.layout import AVAILABILITY_LOG
from orbitsplit.records.local_tensors import name_local_tensors
from orbitsplit.records.log import encode_frame
from orbitsplit.records.round_sums import encode_round_sum
from orbitsplit.scenario import format_scenario
from orbitsplit.units import to_seconds


def write_run_directory(directory, world, files, logs, versions, end_us, status):
    """`logs` maps each log's path within `directory` to its rows."""
    for name in ("versions", "audit"):
        (directory / name).mkdir(parents=True)
    (directory / "scenario.toml").write_text(format_scenario(world.scenario))
    (directory / "run.json").write_text(json.dumps(describe_run(world)))
    record_arrivals(world, directory)
    summary = {"status": status, "simulated_time_s": to_seconds(end_us)}
    summary["pass_window_s"] = to_seconds(world.timing.pass_window_us)
    summary[AVAILABILITY_DIGEST_KEY] = compute_availability_digest(logs.get(AVAILABILITY_LOG, ()))
    (directory / "summary.json").write_text(json.dumps(summary))
    world.plan.write_contacts_csv(directory / "contacts.csv", end_us + world.timing.slot_us)
    for name, rows in logs.items():
        if rows:
            (directory / name).parent.mkdir(exist_ok=True)
            (directory / name).write_bytes(encode_frame(rows))
    frozen_part = world.learner.version_format.frozen_part.data
    for published in versions:
        write_version(directory / "versions", published.version, frozen_part)
        if published.merged_sum:
            stem = format_version_stem(published.version.info.number)
            merged_sum = np.frombuffer(published.merged_sum, np.int64)
            local_tensors = {}
            if states := published.local_states:
                stacked = world.learner.local_tensors.stack_states(states.values())
                local_tensors = name_local_tensors(list(states), stacked)
            (directory / f"audit/{stem}.safetensors").write_bytes(
                encode_round_sum(merged_sum, None, local_tensors, published.list_payloads())
            )
    for satellite in world.node_table.core_nodes:
        if disk := files.disks[satellite]:
            node_disk = NodeDisk(directory / "nodes" / world.node_table.format_name(satellite))
            node_disk.commit(disk, needs_sync=False)
            node_disk.release_descriptors()
    install_frozen_part(directory, frozen_part)
