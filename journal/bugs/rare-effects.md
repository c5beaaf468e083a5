# A clock, a generator or a counter that acted rarely or late was missed

## Found by

The independent review of the fixes.

## Symptom

A layer with an unseeded generator in a few steps or in evaluation, a deadline in a layer or plug-in, and an algorithm's counter with a high threshold all gave exit 0.

## Cause

One step in 16 and no evaluation was repeated. Two calls in a row read almost the same time. A witness counted only the rounds of its own process.

## Fix

Every pass runs twice if the layers' reachable code names a clock or a generator that can be unseeded; the names decide only the cost, never a refusal. Otherwise one evaluated batch in 16 does too.

The repetition reads a clock that runs only during repetitions (`scenario/clocks.py`), so it reaches a deadline later than the job's own call. A plug-in gets a third, new object for this, because its witness needs the real clock to exceed
a time budget. A clock that jumps was rejected: it would refuse a timeout that is never reached.

A witness that has had fewer rounds than the base version replays a recorded round, each time with a new context, until it has that many or its state stops changing. Repeating single calls, as for a strategy, would advance
valid counters of one round. The count is a lower bound, that of one relay. Multiplying it by the relays would refuse thresholds that a job never reaches.

The search for those names also follows global variables, attributes, methods and containers through installed packages (`learning/models/library_functions.py`), and a generator object there counts too.
Their functions get the paused clock. A function that uses `globals` reaches its whole module, and one that uses `getattr` the whole of each module that it names. Still open: one in compiled code, or in an object's method with a computed name, is found only by the sample. Repeating every pass of every model that uses a library would double its time.

Cost: two passes for such layers, a third call for plug-ins that read the clock, and at most one replay for each version, process and witness.
CPU time of one round of the tests' tiny scenario, in three alternating runs before and after on a loaded machine: a layer that reads the clock 2.9, 3.2, 2.4 ms and 6.1, 6.6, 10.7 ms;
SCAFFOLD 3.7, 4.8, 4.9 and 4.0, 3.3, 5.0; SCAFFOLD with a clock 4.2, 3.8, 3.1 and 7.0, 5.0, 7.3.

## Test

`tests/plugins/test_rare_effects.py`, and the last test of `tests/plugins/test_late_effects.py`. The last of `tests/experiment/test_unobserved_effects.py` covers libraries, and its compiled generator is an expected failure.
