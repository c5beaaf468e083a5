# A spread round's collection checked a satellite's host

Found by an independent test that destroyed a relay's machine while the root collected its round's files.

## Symptom

The round was merged without its artifact, under a clean verdict.

## Cause

`collect_round_files` looked up a relay's index in a table of nodes, and so got the host of the satellite with that number.

## Fix

It converts the index to a node, at no cost. The table's other readers pass nodes or satellites.

## Test

`test_only_the_loss_of_an_uploading_relays_host_restarts_the_job` in `tests/cluster/test_returned_files.py`
