# Versions did not cross one-way or brief station links

**Found by** an independent test of hand-written contact plans.

| Symptom | Cause | Fix |
|---|---|---|
| With one station that only transmits and one that only receives, `plan` said feasible, and no relay got version 0. If an uplink opened 60 s before its downlink, every version was 3,700 s late. | A carrier pulls a version, and the routes assumed that it always can. | Without an open return link, the sender pushes the version after its offer, once in each contact. It resumes an interrupted push. |
| A satellite that always saw the relays, and a station for 20 minutes an hour, had "no route". | The routes' step was W/48, or two hours. | In a plan file, a step is at most a quarter of the carriers' median contact, and a bundle at most half of it. |
| If a version took longer than a station's pass to send, relays never asked the carrier that had it. Found by the first fix's test. | The table of statuses skipped a contact that a whole version did not fit. | A downward hop counts at most half of its contact. |

**Tests.** `tests/protocol/test_station_links.py`.
