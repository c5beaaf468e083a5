# A plug-in's log handlers accumulated

## Found by

Testing of ordinary PyTorch idioms in plug-ins and models.

## Symptom

With `logger.addHandler(FileHandler(...))` at its top level, an algorithm on 30 relays failed at version 25 with "Too many open files", after 9 million log lines.

## Cause

The top level runs again for each object, but `logging` is shared. Each round added a handler and a descriptor to one logger.

## Fix

After an object is created, each new handler is removed and closed if its logger still has an earlier one of the same class name, level and file name. It costs two scans of the loggers for each object. Matching by class alone was rejected: it would silently drop a second log file. Open: a handler without a constant file name, or one that a method adds, still accumulates.

## Test

`tests/plugins/test_object_lifetimes.py`: `test_log_handlers_do_not_accumulate`, and an expected failure for unique file names.
