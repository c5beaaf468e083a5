# A copy of a spread run failed once its original had been resumed

## Found by

The independent test of the operator's tools, as a lead.

## Symptom

A spread job lost a worker, was interrupted and copied. After the original's resume, the copy failed with every version on no disk.

## Cause

No replay repeats an unplanned fault, so the copy needed a cold start. The disks were on the workers, where the original had taken them.

## Fix

A spread job saves a checkpoint after each unplanned fault, and waits for it, so a resume replays from the run directory alone. The cost is one checkpoint for each fault.

The first attempt also saved one after the loss of two machines. A replay from it would discard the fenced disks that a resume has just collected, which may have the
only copies of a version; a periodic checkpoint had the same effect. So a job saves none after a loss that can destroy a version.

A copy that still needs a cold start needs the open round's acknowledged contributions, which only the disks have. The original cannot know that a copy exists,
so each resume keeps the disks that it collects in `interrupted-disks/`, and a copy's `cluster-id` has its original's path. That costs one `nodes/` for each interruption.
Keeping them on the workers would fill disks that the user does not see, and sending each record to the launcher would add a synced write of the accumulator to each merge.

The copy still fails if its original was resumed and then moved or deleted. A pointer on the workers would not help, because no command sees the move.

## Test

`tests/cluster/test_copy_after_lost_machine.py`.
