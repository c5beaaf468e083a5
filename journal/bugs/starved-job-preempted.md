# A job that waited for a core was preempted as a blocked one

## Symptom

`test_blocked_model_factory_does_not_hold_the_other_job` timed out on overloaded machines. On one core beside seven busy loops, it
reached a limit of 240 s. Fourteen loops in the test's own session did not reproduce it, because the kernel's autogroups share a core
between sessions, and the fork server has its own.

## Cause

The watchdog measured silence in wall time. A healthy job that built its world slowly was preempted like the blocked one, and
then waited for that one's timeout of 600 s.

## Fix

The clock for preemption omits, in each scan, the longest time that a watched process waited for a core (`/proc/PID/schedstat`). All of the
command's processes count, because a job can wait for the fork server or the standing hosts. The long timeout stays in wall time.
Under the same load the unchanged test passes in 84 s.

## Test

`tests/experiment/test_watchdog.py`
