"""Saves a whole simulation between two slots, and restores it on any placement.

Saving changes no node's state, so a job's history does not depend on when it was saved.
"""

from msgspec import Raw
from msgspec.structs import replace

from orbitsplit.records.member_values import list_members
from orbitsplit.simulation import control
from orbitsplit.simulation.backend import Backend
from orbitsplit.simulation.main_loop import JobObserver, Simulation
from orbitsplit.simulation.placement import count_sensor_groups
from orbitsplit.simulation.sensor_group import format_group_name
from orbitsplit.simulation.state_codec import list_world_references
from orbitsplit.simulation.state_files import (
    INDEX_NAME,
    StateLoader,
    StateWriter,
    UnitFile,
    format_body_name,
    read_checked,
    write_checked,
)
from orbitsplit.simulation.version_files import Files
from orbitsplit.simulation.world import World

MAIN_LOOP_UNIT_NAME = "main-loop"
MAX_BODY_REQUEST_COUNT = 3  # no barrier waits for a body, but each takes a round trip


def save_simulation(
    simulation: Simulation, files: Files, directory: str
) -> list[list[UnitFile]] | None:
    """Write the units of `simulation` to `directory`. Return each member's files, without the states.

    Return None if the checkpoint is incomplete, because a process has died or a body is late.
    """
    world, backend, now_us = simulation.world, simulation.backend, simulation.now_us
    backend.apply_commands(now_us, [control.SettleHost()])
    backend.run_slot(now_us, control.Horizon(now_us))
    backend.apply_commands(now_us, [control.SaveState(directory)])
    if simulation.replace_dead_hosts():
        return None
    references = _list_references(world, backend, simulation.observer)
    StateWriter(files, directory, references).write_unit(MAIN_LOOP_UNIT_NAME, simulation)
    members = list_members(files)
    units = [_index_units(world, member, directory) for member in members]
    keys = [key for unit in units[0] for key in unit.body_keys]
    names = [format_body_name(directory, key) for key in keys]
    for _ in range(MAX_BODY_REQUEST_COUNT):
        backend.apply_commands(now_us, [control.SaveBodies(directory, keys)])
        if all(member.read_file(name) for member in members for name in names):
            return units
    return None


def restore_simulation(
    world: World, backend: Backend, observer: JobObserver, files: Files, directory: str
) -> Simulation:
    """Return the simulation in `directory`, whose nodes now run on the new `backend`."""
    loader = StateLoader(files, directory, _list_references(world, backend, observer))
    simulation: Simulation = loader.load_unit(MAIN_LOOP_UNIT_NAME)
    simulation.faults.load_scenario()
    simulation.reserve_time()
    command = control.RestoreState(directory, simulation.supervisor.command_log)
    backend.apply_commands(simulation.now_us, [command])
    return simulation


def _index_units(world: World, files: Files, directory: str) -> list[UnitFile]:
    """Write the index, and return the files' dependencies. A file has its units in this order."""
    file_names, unit_files = dict[str, str](), []
    for name in _list_unit_names(world):
        if name not in file_names:
            file: UnitFile = read_checked(files, f"{directory}/{name}", UnitFile)
            file_names |= dict.fromkeys(file.others, name)
            unit_files.append(replace(file, state=Raw(), disk=Raw(), others={}))
    write_checked(files, f"{directory}/{INDEX_NAME}", file_names)
    return unit_files


def _list_references(world: World, backend: Backend, observer: JobObserver) -> dict[str, object]:
    return list_world_references(world) | {"backend": backend, "observer": observer}


def _list_unit_names(world: World) -> list[str]:
    node_table = world.node_table
    return [
        MAIN_LOOP_UNIT_NAME,
        *map(node_table.format_name, node_table.disk_nodes),
        *map(format_group_name, range(count_sensor_groups(node_table.relay_count))),
    ]
