"""P2 for `model.local`: a version's file in `audit/` has the tensors of exactly its relays.

No link carries them, so the only other evidence is each relay's disk, which has its latest.
"""

from orbitsplit.errors import InputError
from orbitsplit.records.disk_reader import open_disk
from orbitsplit.records.layout import NODE_DIRECTORY
from orbitsplit.records.local_tensors import Tensors, read_local_tensors
from orbitsplit.units import NEVER_US
from orbitsplit.verify.audit import format_sum_name
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check


def check_local_tensors(records: RunRecords, check: Check) -> None:
    if not records.scenario.model.local:
        return
    nodes, times_us = records.node_table.relays, records.commit_times_us
    latest: dict[int, tuple[int, Tensors | None]] = {}  # with its version, by relay
    for version, manifest in sorted(records.manifests.items()):
        name, relays, stored = format_sum_name(version), manifest.relays.tolist(), {}
        if (records.run.path / name).exists():  # The audit reports an absent one.
            try:
                stored = read_local_tensors(
                    records.run.path, range(version, version + 1), range(len(nodes))
                )
            except InputError as error:
                check.add_violation(str(error))
            else:
                start_us = times_us.get(int(manifest.base_versions.min(initial=version)), 0)
                wrong_relays = [
                    relay
                    for relay in sorted(stored.keys() ^ set(relays))
                    if relay in stored
                    or relay not in range(len(nodes))
                    or not records.faults.has_crashed(nodes[relay], start_us, times_us[version])
                ]
                if wrong_relays:
                    check.add_violation(
                        f"{name} and its manifest differ in the relays {wrong_relays}, "
                        "expected local tensors of exactly the merged relays"
                    )
        latest |= {relay: (version, stored.get(relay)) for relay in relays}
    for relay, (version, tensors) in sorted(latest.items()) if records.is_finished else ():
        if tensors and _differs_from_disk(records, nodes[relay], tensors):
            check.add_violation(
                f"the local tensors of relay-{relay} in {format_sum_name(version)} differ from "
                "those on its disk"
            )


def _differs_from_disk(records: RunRecords, node: int, tensors: Tensors) -> bool:
    """A crash can leave an old disk, and a relay that awaits an outcome still has its former tensors."""
    if records.faults.has_crashed(node, 0, NEVER_US):
        return False
    directory = records.run.find_record_path(NODE_DIRECTORY) / records.node_table.format_name(node)
    with open_disk(directory) as disk:
        state = None if "contribution" in disk.keys else disk.read("relay_state")
    content = b"".join(tensors[name].tobytes() for name in sorted(tensors))
    return state is not None and not state.endswith(content)
