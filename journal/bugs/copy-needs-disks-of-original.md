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

A copy that still needs a cold start fails as before. The original cannot know that a copy exists, and keeping the disks of every interruption would fill the workers.

## Test

`tests/cluster/test_copy_after_lost_machine.py`, whose second case is expected to fail.
