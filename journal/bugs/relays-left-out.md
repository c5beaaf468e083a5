# A job left relays out, and exited with 0

## Symptom

On eight rings without stations, two of ten relays had 45 and 47 passes and were in none of 20 versions. F2 was only `partial`.

## Cause

The replicas' ring first passes over them after 22,357 s, and training stopped at 11,572 s. No route was missed: no other ring reaches the replicas.
Carriers therefore kept every deadline. Nothing compared the stop rule with the first cycle, and only a note in the verdict counted the relays.

The best of the eight rings would have reached every relay by 11,495 s, and the worst by 45,415 s. So another first group helps, but cannot remove the case.

## Fix

| Option | Assessment |
|---|---|
| Train until every relay is included | It ignores `[stop]`, and changes the results of existing studies. |
| Count the drain's versions | They follow the final model, and no relay starts work in the drain. |
| Only refuse by the forecast | It cannot know when a target or a plateau stops the job, and it ignores load. |
| Fail every job that lacks a relay | A trial of two versions would violate F2, also without carriers. |
| Refuse by the forecast, fail a job of 12 versions at its end, and warn in any other | Chosen |

Twelve versions and ten passes are what F2's four attempts can take of a connected fleet: three rounds for each, and a pass for each of its transfers and turns.
The forecast gives version 43 for that region; the earlier run with 200 relays had included all by the same version.

The rule also reported seeds 3000003220 and 3510000013, in which a staleness limit of 1 and tiny buffers kept relays out of over 30 versions. Those had passed.

## Test

`tests/cli/test_left_out_relays.py`
