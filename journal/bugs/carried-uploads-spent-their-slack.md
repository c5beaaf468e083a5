# Carried uploads missed deadlines that their routes could meet

**Found by** independent tests of jobs with stations, and seeded trials.

| Symptom | Cause | Fix |
|---|---|---|
| A day of the lab's fleet missed rule 5: 640 queued bytes added 980 s to a carrier's estimate, so it deferred the upload. | The estimate rounded up to a step before the queue and again after it, and so passed the end of a station's contact. | An open link waits for no step. |
| After a station's restart, a relay was 650 s late. | It kept the later pass that it had chosen while the station was silent. | A status that changes the silent stations makes it choose again. While one is silent, it asks for a status in every W/2; without that, the miss returned as soon as the statuses' times changed. |
| Rules 1 and 2 were missed by up to W/8. | A relay took the first pass within rule 5's slack, and a late round waited a tick for further bundles. | Both follow `RoundDeadline`. While the round is overdue, the prompt relays take the earliest arrival, and a late round waits only a slot. The others still spread over the passes, because a commit needs only one contribution. |

**Tests.** In `tests/protocol/test_carriers.py`: `test_few_queued_bytes_cost_no_further_step_on_an_open_link`, `test_relay_chooses_its_carrier_again_when_a_station_returns`, and two seeds that were known misses.
