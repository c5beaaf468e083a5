# A plug-in's subprocess made a host lose a file or its connection

## Found by

A check of the rules on inputs, with new studies.

## Symptom

A strategy read `os.popen(...).read()`. Now and then a host crashed, the job hung, or it failed with `Bad file descriptor`.

## Cause

A forked child closed the inherited pipes and reused their numbers. `subprocess` keeps a process that is still running in a list, and finalises its pipe at the next start of one, which closed the number again.

## Fix

The child replaces each pipe by `/dev/null`, so its number stays taken. The first guess was SQLite's connection, but regular files stay open. Sockets are still closed, because a child inherits hundreds.

## Test

`tests/experiment/test_inherited_pipes.py`
