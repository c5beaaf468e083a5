# Stragglers and moving sensors

## Problem

A relay announced its earliest result from the slowest sensor that it had invited, so it waited for
a sensor that it had long dropped (280 s instead of 84.5 s), or for ever if that sensor moved away.
A round that no sensor finished was discarded without a record. In
`tests/scenarios/moving_sensors.toml`, a moving sensor completed 0.45 to 0.51 of a fixed one's steps.

## The cell's hold

The earliest result was also the cell's lookahead. It is now a true lower bound, the first step's
timeout or the fastest sensor's whole round. That is a quarter of the old one, and holding the clock
at every step would have cost four more wake-ups a round. So a cell holds the clock once, and when
the clock gets there it waits until the cell has run to the end of its round.

With the old rounding of results to the poll put back, the restructured cell gave the same digest
and the same history as before on `small_fleet.toml`.

A relay used to take its result ahead of the clock, which needed an undo for a cold start and became
wrong once relays prefetched during training. Now only the bytes are written ahead. The horizon
includes the earliest possible cold start and end of the job, so there is nothing to undo.

## The ratio

Moving sensors' steps over fixed sensors', by seed:

| Rule | Ratios |
|---|---|
| Release | 0.51, 0.45, 0.45 |
| Stop waiting when the link layer finds a link closed | 0.54, 0.54, 0.53, 0.56; 0.49 after unrelated changes of timing |
| Also page first, and replace sensors that left unannounced | 0.50, 0.57, 0.48, 0.47, 0.52, 0.49 |
| No paging; weight moving sensors when they expect under 0.75 of the steps | 0.78, 0.69, 0.74, 0.79, 0.77, 0.72 |

Wrong guess: that stale listings crowd moving sensors out. They are invited 0.87 times as often with
paging too, because they gather at central relays. They then survive each step with probability 0.76.
The product is 0.50, so no uniform draw has a margin. The weight is exactly 1 on the lab's fleet, whose
draw stays uniform.
