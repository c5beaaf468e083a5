# A crosslink that had failed counted as a route

## Symptom

Seeds 3297004006 and 3147002006 missed P4's rule 4. D led over a crosslink on which the satellite could send nothing.

## Cause

Each hour's block has its own row of a permanent crosslink, with 30 minutes on each side, and each row has its own draw of a failure.
A new message uses the current block's row, but `contacts.csv` is the union of the rows. So it lists a link for up to 30 minutes after the hour at which it failed.

## Fix

A row counts only within its own hour, in the link model and in `contacts.csv` alike. A transfer that outlasts the hour continues in the next row if that is open, and otherwise fails there.
This changes the histories of jobs with failed contacts.

The first fix left the file alone, and had the carriers' checkers end a contact where a node had found it closed. Without carriers the verdict still counted the link as open.
One draw for a whole permanent crosslink was rejected: a link that failed would never return.

## Tests

`tests/contacts/test_plan.py` compares the file with each hour's draw, and `tests/simulation/test_links.py` sends across the hour. `tests/verify/test_carriers.py` runs both seeds.
