# The gap of an unrelated log turned a violation into `partial`

Found by an independent test of the fix that gives each cut log its own gap.

## Symptom

A late delivery was only unconfirmed if any relay's log had a gap, even that of a relay without a contact. The same held for short versions, for repairs and handoffs with any link log, and for the carriers' rules with any log.

## Cause

Each finding named a pattern of logs, and not the nodes that could have written a refuting row.

## Fix

| Finding | Logs whose gap excuses it |
|---|---|
| P4's rules 1 to 3 | The reader's, which has the times of the commits, if the awaited round closed by the deadline |
| Rules 1, 2 and 4 | A relay's, if it had a downlink in the gap: before the deadline for rule 4, and at any time for a refusal |
| Rule 5 | That relay's |
| With carriers, all but rule 3 and the wait for a training | Also any link log, because each router's losses can enter a bound |
| A short version | Without `round.commit_deadline`, that of a relay which the version lacks. Otherwise none. |
| A late repair | That of a core node which is not a holder |
| A handoff without a transmission | That of a node with a link to the successor |

Without carriers, the reader's gap had excused nothing. A commit then counted from a relay's adoption, which gave false violations of rules 1 to 3.

`_list_dependent_promises` stays. It names the promises whose violations a log's lost rows could hide, which are more than those whose findings they could refute.
The logs are listed only for a finding, so a clean verdict costs the same.

## Test

The tests of gaps in `tests/verify/test_interruptions.py`.
