# Idle and restarting relays starved the others

## Found by

The independent test of the core (`idle_relays_starve_others`, `restarted_relays_starve_others`).

## Symptom

On a contended link, relays without a working sensor, or that restarted often, always went first. Others waited 18 of 20 versions, or were in none.

## Cause

A relay's admission priority advanced only at an acknowledgement, and each boot reset it to "never served".

## Fix

A turn ends with any outcome, a training without a step, or a crash. Stale work keeps the priority for up to three attempts: if
each refusal ended the turn, the relay that is served last in a round could be last in every round.

A restarted relay has its boot time as its priority until the aggregator's reply shows that its disk is current, and then the stored one.
The boot time alone would starve a relay that restarts more often than a turn takes.

Cost: once a relay has restarted, it syncs up to twice more in each round. Without a restart it stores nothing, and version 60 of the burst
scenario keeps its digest. A rollback without an outcome in between has [its own fix](rollback-restores-priority.md).

A first test used a shared budget of 0.5 kbit/s. There the relays' repeated requests alone fill the uplink and no upload completes, so it
measured nothing about the order. That overload is not fixed.

## Test

`tests/protocol/test_starvation.py`, and the seeds from 2,000,000,000 on.
