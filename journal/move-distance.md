# How far a generated move goes

A sensor moved to one of the four nearest relays, at any distance. In a region of three relays, two of those were
on another continent: 31 of 62 moves crossed 10,700 km, and a region without any link had its exclusive species
learned to recalls of 0.16, 0.05, 0.95 and 1.00.

- Moves only within a region. A region is a label: two can overlap, and one can be 10,000 km wide.
- A speed limit, which makes the range depend on `mean_dwell_s`. Short dwell times would stop all moves.
- A distance. Chosen, with 300 km: the diameter of the largest region of the lab's fleet.

In the lab's scenarios, over 30 seeds, every relay's four nearest are within 100 km, so their moves are unchanged.
Now 0 of the 62 moves change the region, and the four recalls are 0.

A run that began without the limit continues without it, or a resumed sensor would be at another relay than its
history says. The seeded trials set no limit, so that their regions of one relay keep their moves.
