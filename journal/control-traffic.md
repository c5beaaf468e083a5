# Control traffic in a large fleet

## Problem

Two measurements had one cause: every relay did what P4 needs of one.

- `tenfold.toml` with a model of 608 B cost 190 CPU-s a version, against 42 with the real one. Its links count as uncontended, so each
  of 2,000 relays asked all eleven gateways in view, at every tick, and each gateway sent it the version. The first 40 simulated seconds
  had 46,102 download requests. Each gateway also heapified its 600 waiting relays in every slot, with comparisons in Python.
- A relay whose only gateway had crashed, or whose contact had failed, asked again every five seconds. In the field scenario that was
  3.3 of a relay's 8.9 wake-ups for each contribution.

A model of a few kilobytes does not show the first. The links of 2,000 relays are uncontended only below 756 B.

## Decision

In a fleet of over 64 relays, about 16 are *prompt*, at least one in each region, and behave as before. The others choose one gateway
as on a contended link, still upload without a grant, and double their delay after a timeout up to a tick instead of eight slots.
A brief failure is therefore retried as quickly as before, and the delay after a return is at most the failure's own length.

Smaller fleets are unchanged. Their deadlines can depend on one relay, and their traffic costs nothing.

| Measure, in one process with placeholder payloads | Before | After |
|---|---|---|
| The tiny model on 2,000 relays, CPU-s for the first 200 simulated seconds | stopped after 200 s of wall time | 15 with 64 prompt relays |
| The same for 1,400 s, with 16 prompt relays | | 30; the real model takes 29 |
| Relays' wake-ups in 1,920 s of `lab.toml`, with a region's outage of 1,200 s (4,594 without a fault) | 24,096 | 9,767 |
| With 5% of the contacts failing | 6,966 | 5,396 |
| With 20% ending early | 7,330 | 5,945 |

Four seeds of `faults.toml`, with 200 relays, 5% of the contacts failing and 10% ending early, kept every promise for 40 versions.
The seeded trials have at most 27 relays, so they do not test this. A deadline that only a relay that is not prompt could meet, within
a tick of a gateway's return, would now be missed.

## Options

| Option | Result |
|---|---|
| 64 prompt relays | Their repeated queries to every gateway were still half of all hops. |
| Count such links as contended | Not built. It adds a grant's round trip to every upload, and changes small fleets or needs the same threshold. |
| Retry slowly only while no commit is overdue | Not built. A relay in an outage learns of no commit, so it always believes that one is overdue. |
| Handle a timeout and its retry in one wake-up | Not built. With another gateway in view the retry is immediate, so only the handler knows the next time. |

## Choices that cost more than they decide

These keep every history of `lab.toml`, `faults.toml` and the field scenario. The shares are of one process's samples in the field scenario.

| Change | Share before |
|---|---|
| Waiting relays are sorted by key | 14% with the tiny model |
| A gateway plans no urgent transfer that can neither be on time nor end before one that has already ended | 4.9% |
| A route that avoids all known failed links is not searched again without them | 3.8% |
| A contact's failure is drawn once, not for each transfer | 1.4% |

Planning a transfer also refreshed the relay's rate, so with a plan file whose rates change during a pass, a later choice can see an older rate.
