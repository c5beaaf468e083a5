# Registered modules, archives and listings escaped a job's inputs

## Found by

A check of the rules on inputs, with new studies.

## Symptom

A second study's `load_model` used the module that the first had put in `sys.modules`. A ZIP file on `sys.path` failed to import. A sweep copied a result between equal factories that counted different files.
In a moved study, a strategy that opened a file by its former absolute path gave a false violation of P2.

## Cause

The private `sys.modules` wrote through to the real one. An archive's member was read as a file. Only opened files distinguished jobs.

## Fix

A user's module that the code registers belongs to its factory, and is in the real table only while that runs. An archive is an opened file. A trace notes whether a factory lists or tests files, and such jobs are equal only if the factories' paths are.
An uncaught `FileNotFoundError` for a recorded file now counts as a changed input.

Still open: a reader does not notice a new file that the code counts but never opens. Recording each listing and test was rejected, because code that numbers its logs or creates a cache's directory would be refused at every resume.

## Test

`tests/experiment/test_indirect_inputs.py`, whose last test is an expected failure.
