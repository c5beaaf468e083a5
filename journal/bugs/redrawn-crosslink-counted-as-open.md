# A crosslink that had failed counted as a route

## Symptom

Seeds 3297004006 and 3147002006 missed P4's rule 4. D led over a crosslink on which the satellite could send nothing.

## Cause

Each hour's block has its own row of a permanent crosslink, with 30 minutes on each side, and each row has its own draw of a failure.
A new message uses the current block's row, but `contacts.csv` is the union of the rows. So it lists a link for up to 30 minutes after the hour at which it failed.

## Fix

With carriers, both checkers end such a contact where a node's `contact_failed` row found it closed.

`contacts.csv` is unchanged, and that remains a known issue. A message that was queued before the hour keeps the earlier row, so a shorter
contact in the file would make it cross a closed link. Closing the link for those messages too changes the digests of jobs with failed contacts.

## Tests

`tests/verify/test_carriers.py` runs both seeds. `tests/contacts/test_plan.py` has an expected failure for the file.
