"""The witnesses of one factory, and the decision whether a session needs a new object at all.

A witness whose state no call has changed equals a new object. It then serves a session alone, at
the cost of a plain call. A sample of the sessions still has both, to find what is not in that state.
"""

import os
import sys
import weakref
from typing import Any

from orbitsplit.learning.plugins.object_state import ObjectState
from orbitsplit.learning.plugins.recordings import Recording
from orbitsplit.learning.plugins.witnesses import Witness, discard_output
from orbitsplit.learning.process_settings import seed_late_import
from orbitsplit.learning.repeatability import NameTracer
from orbitsplit.learning.seeding import CONSTRUCTION_SEED, seed_generators
from orbitsplit.user_code.factories import Factory
from orbitsplit.user_code.module_copies import ModuleCopies

FIRST_SAMPLED_COUNT = 32  # sessions, which include those of the trial rounds
SAMPLE_PERIOD = 127  # A prime, so that every node of a round has its turn.


def create_plugin(factory: Factory, copies: ModuleCopies | None = None) -> Any:
    """Return a new object of `factory`, which is equal in all processes and rounds."""
    # With two seeds, a decoder would not have its encoder's random projection.
    seed_generators(CONSTRUCTION_SEED)
    copies = copies or ModuleCopies()
    copies.enclose_late_import = seed_late_import
    return factory.create_isolated_object(copies)


class WitnessPool:
    def __init__(self, factory: Factory) -> None:
        # By pid: a forked process neither calls nor destroys its parent's objects, whose threads it lacks.
        self._idle_witnesses: dict[int, list[Witness]] = {}
        # By role: the last session's calls, or None once their replay has failed.
        self.recordings: dict[str, Recording | None] = {}
        self.has_state = False  # some call has changed a witness, or that cannot be excluded
        self._session_count = 0
        names = factory.modules.sources.list_names()
        self.tracer, self._names_torch = NameTracer(names), "torch" in names

    def take_idle_witness(self) -> Witness | None:
        idle_witnesses = self._idle_witnesses.setdefault(os.getpid(), [])
        while idle_witnesses:
            witness = idle_witnesses.pop()
            if self.has_state:
                witness.count_session()
            if witness.is_usable:
                return witness
        return None

    def needs_new_object(self) -> bool:
        """Count a session, and return whether a witness may only repeat its calls."""
        count = self._session_count = self._session_count + 1
        return (
            self.has_state
            or self.tracer.has_unrepeatable_name
            or count <= FIRST_SAMPLED_COUNT
            or count % SAMPLE_PERIOD == 0
            or (self._names_torch and "torch" not in sys.modules)  # A call may import it unseeded.
        )

    def create_witness(self, factory: Factory, twin: Any, twin_copies: ModuleCopies) -> Witness:
        """`twin` is an object of `factory` that has had no call."""
        copies = ModuleCopies()
        with discard_output():
            plugin = create_plugin(factory, copies)
        state = None if self.has_state else ObjectState(plugin, copies, twin, twin_copies)
        return Witness(plugin, copies, state)

    def lend_witness(self, witness: Witness, owner: object) -> None:
        """It serves no other session for as long as `owner` exists."""
        weakref.finalize(owner, self._return_witness, witness, os.getpid()).atexit = False

    def check_state(self, witness: Witness) -> None:
        if not self.has_state:
            self.has_state = not (witness.initial_state and witness.initial_state.is_unchanged())
        if self.has_state:
            witness.initial_state = None

    def _return_witness(self, witness: Witness, pid: int) -> None:
        self.check_state(witness)
        self._idle_witnesses[pid].append(witness)
