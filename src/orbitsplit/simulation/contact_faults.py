"""Logs how the real contacts differ from the plan, which a run directory does not contain."""

from collections.abc import Iterator

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.rows import Contact, select_rows
from orbitsplit.records.events import ContactFaultDrawn
from orbitsplit.simulation.world import World


class ContactFaultRecorder:
    def __init__(self, world: World, start_us: int) -> None:
        self._world = world
        self._next_block = start_us // BLOCK_US

    def iterate_rows(self, now_us: int, until_us: int) -> Iterator[ContactFaultDrawn]:
        """Yield the rows of the blocks up to `until_us` that earlier calls have not yielded.

        Only F1 needs them, so a ground core has none.
        """
        plan, node_table = self._world.plan, self._world.node_table
        if node_table.has_ground_core or not self._world.scenario.links.has_contact_faults():
            return
        while (start_us := self._next_block * BLOCK_US) <= until_us:
            rows = plan.blocks.get_contacts(self._next_block)
            self._next_block += 1
            for fields in select_rows(rows, node_table.is_satellite(rows["destination"])).tolist():
                contact = Contact(*fields)
                close_us = max(plan.get_real_end_us(contact, start_us), start_us)
                if close_us < (end_us := min(contact.end_us, start_us + BLOCK_US)):
                    link = contact.source, contact.destination
                    yield ContactFaultDrawn(now_us, close_us, end_us, *link, contact.kbit_s)
