"""A machine in memory, on which a node can die between any two of its effects."""

from collections import defaultdict

from orbitsplit.backends.host_runner import is_store_reported
from orbitsplit.backends.in_process import InProcessBackend
from orbitsplit.simulation.control import Delivery


class CorruptValue(bytes):
    """A value that changed after its commit, and so fails the disk's checksum."""


class MemoryFiles:
    """Disks that lose their unsynced writes in a crash, and can be wiped or rolled back."""

    def __init__(self, generator):
        self._generator = generator
        self.disks = defaultdict(dict)
        self._synced_states = defaultdict(lambda: [{}])
        self.logs = defaultdict(list)

    def read(self, node, key):
        value = self.disks[node].get(key)
        return None if isinstance(value, CorruptValue) else value

    def has_value(self, node, key):
        return self.read(node, key) is not None

    def scrub_index(self, node):
        pass

    def list_keys(self, node):
        return list(self.disks[node])

    def commit(self, node, time_us, stores, needs_sync):
        merged = self.disks[node] | stores
        self.disks[node] = {key: value for key, value in merged.items() if value is not None}
        if needs_sync:
            self._synced_states[node].append(self.disks[node])

    def poll_syncs(self):
        return True

    def close_disk(self, node, time_us, disk):
        states = self._synced_states[node]
        self.disks[node] = {
            "intact": states[-1],
            "empty": {},
            "old": self._generator.choice(states),
        }[disk]
        states.append(self.disks[node])

    def corrupt_value(self, node, key):
        self.disks[node][key] = CorruptValue(self.disks[node][key][::-1] + b"corrupt")

    def append_log(self, name, rows):
        self.logs[name] += rows

    def read_log(self, name):
        return iter(self.logs[name])

    def close(self):
        pass


class CrashingBackend(InProcessBackend):
    """`choose_victim(node, effects)` may kill a node in the middle of its slot's effects."""

    def __init__(self, world, files, generator, choose_victim, get_drop_fraction):
        super().__init__(world, files)
        self._generator = generator
        self._choose_victim = choose_victim
        self._get_drop_fraction = get_drop_fraction

    def run_slot(self, time_us, horizon):
        runner = self.runner
        runner.begin_slot(time_us, horizon)
        runner.exchanges.run_work()
        assert runner.is_ready()
        slot = runner.host.run_slot()
        self._flush_partly(slot)
        runner.exchanges.run_work()
        return slot.observations

    def _flush_partly(self, slot):
        generator, survival = self._generator, {}
        for driver, effects in slot.effects:
            if self._choose_victim(driver.node, effects):
                point = generator.choice(
                    ["before_history", "before_store", "before_send", "during_send"]
                )
                self._world.branch_counts[f"crash_{point}"] += 1
                is_unwritten = point in ("before_history", "before_store")
                if is_unwritten and is_store_reported(driver, effects):
                    # Its report follows the sync, so it dies before the report: with or without
                    # its stores. A satellite has no history.
                    slot.observations[:] = [
                        entry for entry in slot.observations if entry[0] != driver.node
                    ]
                    is_unwritten = point == "before_store"
                if point == "before_history":
                    effects.history.clear()
                if is_unwritten:
                    effects.stores.clear()
                survival[driver.node] = 0.5 if point == "during_send" else 0
        self.runner.flush_slot(slot)
        drop_fraction = self._get_drop_fraction()
        self.runner.host.add_envelopes(
            [
                envelope
                for envelope in slot.envelopes
                if generator.random()
                < survival.get(
                    envelope.creator, 1 - drop_fraction if isinstance(envelope, Delivery) else 1
                )
            ]
        )
