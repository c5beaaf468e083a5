# Sensor types: one split model, and a cut for each type

## The problem

A fleet of several generations needs a cut, a speed, a radio and a battery for each. The learner had one size for each message, which the
timeouts, the lost frames, the batteries, the availability log, `plan` and the verdict all read. A sensor's only own speed was a time, which [ranked cuts wrongly](bugs/own-step-time-ignored-the-cut.md).

## The arithmetic

Each sensor has a copy of the layers up to the deepest cut, and the relay runs what the sensor does not. Without a codec, it does not matter who runs a layer.

| Option | Result |
|---|---|
| A split model for each type, at its own cut | Not built. It is right only under `splitfed_v1`. Under `merged`, BatchNorm after the deepest cut must see all types' clips in one batch. |
| Three parts: front, middle and back | Not built. It needs a third kind of session and buffer, and leaves the fused kernels, for the same numbers. |
| One split model at the deepest cut, with sizes and times by type | Chosen. A round without a codec runs unchanged code, and has the deepest cut's digests. |

A codec must apply at each sensor's own cut, and not at the deepest. With it at the deepest, a contribution differs from the plain loop's by 0.2% to 13% with 8 bits, and by 19% to 40% with a coarse codec.
So if the cuts differ, the halves exchange float32 values, and each front has a *crossing*: a stage that encodes and decodes the activations, and on the way back their gradient. The relay's half then stays fused.

The built-in model gets that stage between two kernels. A user's kernels fuse layers, so PyTorch runs a front whose crossing lies inside it, and the cut's module is intercepted.
A guarded stage repeats some passes, so the crossing caches its results within a step. Otherwise a codec with state would see a tensor twice.

Each cut is built and checked as in a job with that cut alone. That costs a user's model one start-up check for each cut, but no second formula for the sizes can disagree with the first.

## The times

- **Timeouts.** The slowest rate and the longest step of a round gave its timeouts. Across types, that pairs one type's bytes with another's rate. The extremes are now taken within each type, and then for each exchange across the types.
- **The planned training** is still the median sensor's, because the verdict allows that time, and a longer one would accept more. `plan` shows a typical draw instead, since a step waits for its slowest type.
- **The relay's step** has the fleet's mean arithmetic. It already ignored how many sensors a step really has. A time for each set of sensors would make a sensor's time in the availability log depend on the others.
- **Panels** are by sensor, so a type without one is depleted for good while another recharges.

## What failed

- With the user's codec and mixed cuts, the built-in front stayed on the fused kernel, and so skipped its crossing. The plain loop found errors of 16% to 92%. The 8-bit cases could not, because those never fuse.
- Each type's clips are a further field of `TrainingComputed`. Format 4 had an integer there, so its logs no longer decoded. The field now accepts both.
- `solar_mw = 0` was refused as having no effect without `deplete_batteries`, although it only states that a type has no panel.

## Measurements

`tests/oracle/test_sensor_types.py` compares each contribution with a plain PyTorch loop, for three schemes, five models, 8 bits and a user's codec. The relative error is about 1e-6 at most.

The lab's job ran for 20 versions on 4 cores of a busy machine, alternately. The types were 60% at cut 1 and 40% at cut 3. The rates include the start, the verdict and the report.

| Job | Clips a second | Of the job without types |
|---|---|---|
| Release a5a638b3 | 35,700, 47,100, 37,300, 33,300 | |
| Without types, with the release's digest | 32,600, 44,300, 37,500, 35,600 | |
| With types | 32,200, 43,100, 35,000, 36,700 | 99%, 97%, 93%, 103% |
| With 8 bits, without and with types (one run each) | 30,600 and 29,800 | 97% |

Each seeded trial can be repeated with types and the same faults, 10,000,000,000 seeds later. A type's step and rate are from half to twice the fleet's.
None of 1,937 trials with types violated P1, P2, P3, P5 or F3.

| Trials | Pairs | Without types | With types |
|---|---|---|---|
| The ranges from 0 to seasons | 516 | 1 miss of F2 | The same miss, and 1 stalled job |
| Without slack | 1,421 | 16 misses of P4 | 28 |

In the stalled job, the only sensor with a charge needs 12.5 s for a step and wakes for 12 s, which is a known limit.

Trials without slack miss P4 more often with types. In the two misses of rule 2 that were traced, a relay drew a slower type than the median sensor's, whose time the deadline allows.
The rule for [slow sensors](stragglers.md) shortens a training only beyond 3W/2, or after a wait. Unequal sensors without types show part of the effect: of 1,073 such trials, 12 missed with equal sensors, 17 with the
types' step times and rates as rows of `sensors.path`, and 23 with the types. Those counts are too small to say whether the cuts add to it.
A relay could prefer its fastest sensors when a pass barely fits the cycle. That was not built, because it would change the draws of every job with unequal sensors.
