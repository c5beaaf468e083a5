# Batteries

## Problem

`[energy]` only fed a report. A study of sensor selection needs sensors that stop. A sensor keeps nothing on disk, can move between
relays whose cells run ahead of each other, and can have its process killed.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who counts | The relay, which knows each step that it used. Or the sensor. | The sensor. A relay's count misses the rounds at other relays, and reading another cell's would depend on how far that has run. |
| After a crash | A file for each sensor, or its history | The charge is a function of the `step_sent` rows, which a restarted process reads anyway. A relay likewise reads the levels from its own log. Otherwise it would spend one timeout on each ten depleted sensors. |
| The last joules | Stop within a step, or decline a round that cannot be finished | Decline. No new outcome of a step is needed, and less than one round's energy stays unused. |
| A declined invitation | End the step at once, or let it time out | Time out. A cell holds the clock at its earliest possible end, which assumes that silence costs a timeout. It happens once for a sensor that has moved. |
| P4 | Exempt a relay from its first attempt without a sensor, as for one whose sensors left | From the depletion itself, by the sensors' own rows. The real relay's attempt comes after its real download, but the rule's ideal relay would have downloaded earlier and could not have trained either. |

`energy.deplete_batteries` is off by default. The default costs are no device's, existing scenarios with a small `battery_wh` would
change their results, and a round cannot be [scheduled](cheap-round.md) in one exchange if a sensor may decline it.

[Idle drain and solar charging](seasons.md) came later.

## Checks

30 seeds of a six-relay fleet with random mobility, losses, duty cycles and faults had no violation. Half of them ran again in five processes without
lookahead, with the same digest and stop time. One directed case misses rule 1 by 0.9 s: with one region depleted, the other returns
from a link outage with no slack beyond the ideal cycle. It misses by the same time if the first region's sensors crash instead, so the cause is not the batteries.

A selector sees the last level that its relay was told. For a sensor that has just arrived, that is 1 or an old value.
