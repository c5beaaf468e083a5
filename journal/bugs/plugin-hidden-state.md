# A plug-in's lost state and unseeded randomness passed the trial

## Found by

The independent test of the clients (`plugin_attribute_between_methods`, `discarded_plugin_counter`, `late_unseeded_generator`).

## Symptom

A codec that kept its scale in an attribute gave changes 11 times too large. A strategy's step counter never reached its threshold. A generator without a seed that acted after a warm-up gave two digests for one seed. All exited with 0.

## Cause

Each node's round gets a new object, which discards such state. The check compared two trial rounds on one shared object with each other, never with new objects, and saw nothing that acts later.

## Fix

A witness (`learning/plugins/witnesses.py`) is a long-lived object that repeats every call with the same arguments and seed. A different result ends the job with the method's name. It serves one new object at a time, so state that is reset for each `context` is still valid. An aggregator's witness first repeats the call until it has had one for each earlier version, unless a call changes no state, because the aggregator moves between processes. A relay's witness first augments a batch, because the sensors' half may be in another process. One whose state keeps growing is replaced.

Rejected: refusing every attribute that changes, which refuses caches and diagnostic counters; and seeding `default_rng()` by a patch, which misses the clock and other libraries. An exception in a witness counts for nothing, since a cache filled on a sensor lacks the relay's tensors.

Cost: each call runs twice. CPU time of one round of the examples, in three alternating measurements without and with witnesses: SCAFFOLD 26, 27, 31 ms and 37, 41, 38 ms; mixup 46, 48, 52 and 64, 63, 73; top-k 25, 28, 28 and 55, 37, 39. The payloads are equal. Side effects other than `print` happen twice. A sum over one round that is never reset is refused too: nothing distinguishes it from a counter over all rounds.

rare-effects.md covers counters that outlast one process, and coarse clocks.

## Test

`tests/plugins/test_late_effects.py`.
