# A partition of one second hid an earlier format's stall

## Found by

An independent review of the checkers' changes, with a job that format 5's release ran.

## Symptom

The job committed nothing for 14,957 s, and `verify` reported rule 1. With one satellite also partitioned for 1 s, long after the deadline, P4 was `partial` and the exit status 0.

## Cause

Formats 1 to 5 do not log the voters, so a fault may have taken the quorum unseen. The verdict left a whole wait unjudged if a partition, or the faults of any three satellites, overlapped any part of it.

## Fix

A partition, or three simultaneous victims, is treated as the exemption that it may have been: for its duration, plus W/2. A deadline that is missed even so is a violation.
With carriers, one second can cost a pass, so a first fix left a wait unjudged after any such fault before its deadline, and a partition of one server for 1 s still hid three violations. The rules are now judged a second time with those exemptions, which restart a bound as they do in format 6, and a miss that remains is a violation.

## Test

`test_stall_before_format_6_is_reported_if_it_outlasts_the_faults` and `test_carried_stall_before_format_6_is_reported_unless_faults_can_explain_it`
