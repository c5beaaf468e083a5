# Jobs failed with a wrong cause

## Symptom

A job ended as diverged, although each relay had only one defective result. Another lost every copy of the round's record, and said that version 1 was on no disk, which `recover` then rebuilt. Its verdict kept P2, with 20 acknowledged contributions gone.

## Cause

The rule for divergence counted refusals, and a relay that restarts with an old disk learns the same refusal again. The cold start named the first adoption that its fallback record lacked. P2 took a failed job's last acknowledgements for an open round without looking at the disks.

## Fix

The rule counts distinct results, by their incarnation and attempt. The failure names the record and its acknowledged contributions. For a failed job, P2 compares the number of open acknowledgements with the fullest record on a disk.

## Test

`tests/simulation/test_job_failures.py`
