# A round in the field

## Problem

The [cheap round](cheap-round.md) covered only rounds that nothing could touch. With 0.5% loss and unequal sensors, a sweep took 118 s
instead of 69. The *field scenario* below is `lab.toml` with those, 1% of the contacts failing, and one crash of the aggregator and its successor.

## Method

One process simulated 4,800 s, which is 2,000 contributions, with placeholder payloads and disks in memory, on a busy machine. Its CPU time
varies by a tenth between runs, and the counts are exact. A hash of all rows and versions showed which changes kept the history.

The roofline is the clean job, 2.1 ms a contribution with 1.2 exchanges. Loss adds only about 16 lost frames to a round's 3,200.

| Change | ms a contribution | Exchanges a round | Relay's wake-ups a contribution | Slots |
|---|---|---|---|---|
| Before | 14.3 | 16.5 | 9.8 | 5,970 |
| The draw gives the distance to the next lost frame | 6.6 | 16.5 | 9.9 | 5,911 |
| The timeline is predicted | 3.4 | 1.07 | 8.9 | 5,913 |
| A round is predicted again after each horizon, and [few relays retry at once](control-traffic.md) | 3.5, within the noise | 1.01 in four other jobs | 5.7 to 7.2 in those | 5,227 |
| Cached link times, and tuples in the meter | within the noise | | | |

The clean job has 1.0 exchanges now, and the same time and history. In 312 processes, an exchange also costs two wake-ups of about 0.25 ms each.

Two jobs of the field scenario, with cuts 1 and 2, ran as a sweep on four cores of a busy machine, alternately with 15c6c52e. These include all other changes of the period.

| | 15c6c52e | After |
|---|---|---|
| Wall, s | 57.2, 55.3, 56.5 | 39.6, 35.3, 39.0 |
| CPU, s | 213, 206, 210 | 137, 124, 131 |

## The draw

60% of the time went to drawing losses: a generator seeded from a string for each of a round's 100 messages, a draw and a division for each frame,
and all of that again in the sensors' host. One stream now covers a sensor's whole round, and each value gives the geometric distance to the
next lost frame. BLAKE2 supplies the values, because seeding a `random.Random` takes 7 us.

That changes which frames a seed loses. Keeping the old stream, drawn once and sent to the sensors, was estimated at 1.3 ms a round, and was not built.

## The timeline

| Option | Result |
|---|---|
| Add loss to the clean round's formula | Not built. It would have covered the field scenario, but a sensor falls asleep in most rounds of a duty-cycled fleet. The formula would have had to repeat the trainer's timeouts, extensions and departures. |
| Run the timeline ahead, and roll it back if a sensor refuses | Not built. It needs a copy of the cell, and the withdrawal of a logged schedule. |
| **Run the timeline against predicted replies, after a probe if one could refuse** | Chosen. No prediction can fail, so nothing is rolled back. |

The cell has one event loop. `RoundSchedule` stands in for the sensors: all that it must know of each is the gradient that it awaits and its
expiry. The sensors then get the recorded messages with their times, and handle them with their ordinary code. So the clean round's formula, its
counterparts in the trainer and the sensor, the cell's shortcut for equal links, and the stages of a refusal are gone.

- **Who can refuse.** The cheap round asked whether a sensor was mobile, and distrusted all after the job's first fault. But only a sensor that has moved
  since the relay confirmed its version can have a later one, which the invitation already says. Under 1% of the lab's rounds now need a probe. With batteries all do.
- **A step as one event.** If all replies arrive on open links before any timer, the step's messages need no events of their own. This is the one shortcut,
  and it shares the transfer's formula with the general case. Duplicates and late messages draw from the cell's generator in order, so they take events.
- **The hold is the result's slot** whenever the round is predicted at its start. That saves unequal sensors a wake-up.
- **After a horizon** the round is predicted again, unless one of its sensors has crashed. `GradientsScheduled` therefore has a first step, and a step count for each sensor.
- **An armed fault** on some relays limits only their cells. One that can hit any relay or a sensor still gives every cell an exchange for each message, until its trigger comes.

The three appends and their commit point are those of the cheap round. If a group dies before its reply, the relay drops that group's unconfirmed steps from its rows and its plan.

## Evidence

| Check | Result |
|---|---|
| Both paths on the seeds below 260, with faults, kills, loss, duplicates, late messages, duty cycles, batteries, timeouts, moves and injected refusals (`test_round_schedule.py`) | The same rows, events and versions |
| The logs after every append, also with several schedules a round (`test_log_order.py`) | They agree |
| `interrupted_rounds.py`: 12 kills between the appends on clean links, and 9 with loss, duty cycles, batteries and recurring pauses | No finding of either checker |
| 300 seeds from 45010000, 100 from 45020000, and 200 of the new field seeds from 4045010000 | No violation |
| 250 field seeds from 4045020000 | 4045020148 misses P4 and F2, because its relays wait a `round.step_timeout_s` of 60 s for each sensor that falls asleep. 4045020231, with lost disks, misses F1 by 2.5 s, and was not examined. |

The differential test found one race in the first version. If an invited sensor left in the next slot, the hold was the current slot, so the clock did not wait
for the exchange before another sensor's move. Such a sensor gets no message, and no longer counts.

Seeded trials draw their kills by slot, and rounds have fewer slots and other losses. So the pinned seeds run differently. Two of them, 19007830 and 19009211, no longer
miss a deadline and were removed; their causes are not fixed. Those that guard a fixed cause still pass, but it was not checked that each still reaches it.

## Not built

Each of these is under 1% of a sweep, by the profile of 312 processes.

- **Submitting the plan before the sensors confirm it**, and reading their reply with the result: one wake-up.
- **No wake-up for an upload that is only queued**: 0.3 to 0.5 wake-ups. A fault between the offer and its end would have to be replayed.
- **Appending link rows less often**: 0.2 ms. A planned crash would lose rows in some placements only.
- **Aligning the results of unequal sensors to polls**, so that they share slots. It would change simulated times for the sake of wall time.
- **Predicting a round while messages of the last one are on a link.** With `step_time_sigma = 1.5`, rounds still average six exchanges.

## Wrong guesses

- The exchanges were taken for the cost of loss. In one process they were a quarter of it, and the draw the rest.
- `tenfold.toml` with one convolution channel was taken for a tiny model. Its payload has 31 KB, and its links are contended.
