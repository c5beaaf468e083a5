# A joined command mixed two sweeps' journals

Found by an independent test that suspended a command, renamed its output and ran another sweep at that path.

## Symptom

The first command ended with a `KeyError`. A unit test showed that it could also append to the other journal.

## Cause

It went on reading at its own count, in whichever journal was at the path.

## Fix

Each read first compares entry 0, and starts again if that differs. The command is then no member, so it joins again or exits with 2. This costs one small read for each poll. An absent or damaged entry 0 changes nothing, so an outage discards no lease.

## Test

`test_worker_appends_nothing_to_another_log_at_its_path` in `tests/joining/test_log.py`
