# Rates that follow the geometry

## Problem

Every link of a tier had one rate, from the horizon to the zenith, although the free-space loss of a low orbit's pass varies by about 10 dB.
Admission, routing, the carriers, `plan`, the exports and both checkers all read rates, so a second notion of a rate would have touched each of them.

## Decision

The user's function is applied when a block of the plan is computed. It divides each contact into adjacent rows, which is how a sampled plan
file already describes a changing rate. So the protocol did not change, and the verdict needs no user code: `contacts.csv` has the rates.

| Choice | Reason |
|---|---|
| Rows end at multiples of `rate_interval_s`, and have the rate of their middle | Two blocks then agree on every row that they share. A row's start would have biased each half of a pass. |
| Positions come from cubics through the 32 s samples | The middles of a block's rows have thousands of distinct times, and SGP4 propagates all satellites to each time. |
| Rates are rounded to six digits | NumPy's `log` and `pow` differ in the last bit between instruction sets, and a cluster's machines each compute the plan. That makes a difference rare, not impossible. |
| Rows of equal rates are joined | A table of modulations gives few rows, and a constant gives exactly the plan without a factory, which a test checks. |
| A pass is joined on demand, by following its rows | A plan file has an index of all passes, but orbits have no end. An index for each block would have run the user's code in every host. |
| Contact faults are drawn on the undivided contact, from a second store of blocks | A draw for each row would make `contact_failure_fraction` depend on the interval. |
| A second object repeats 64 rows of each call | State or randomness would give each process another plan. |

A wrong guess was that every reader already handled such rows. [Both checkers did not](bugs/rate-steps-counted-as-contacts.md), and 70 clean seeds had not shown it, because the bounds had become too weak to fail.

## Standing hosts

A host computes a block itself if the cache lacks it, so it can have to run the factory. Policies solve that by calling the coordinator. But standing hosts
share one plan object among the jobs whose plans are equal, and that object would have held the connection of whichever job came first. So such a job has hosts of its own,
like a fork, and pickling the model is an error. A sweep of short jobs pays for that with a start of its hosts for each job.

## Checks

The example's rates in the third hour of `tiny.toml` with a station were compared with the link budget in decibels, at the ranges and elevations of Skyfield 1.55:

| Tier | Rows | Largest relative difference |
|---|---|---|
| `relay_uplink`, `relay_downlink` | 143, 153 | 2.0e-5, 2.2e-5 |
| `station_uplink`, `station_downlink` | 26, 32 | 1.2e-5, 1.5e-5 |
| `crosslink` | 3,617 | 6.9e-6 |

One row of each tier is in `tests/contacts/test_rate_factory.py`.
