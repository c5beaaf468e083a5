# With carriers, a restarted relay lost a whole cycle

**Found by** an independent test of relays' restarts with ground stations.

**Symptom.** A relay restarted while its next carrier had another 115 s over the station. It adopted nothing in that carrier's pass, and nothing committed for 1,802 s, where 3W is 1,200 s.

**Cause.** It needs a status from after its boot, and the core published one only every W/2, whatever the stations' passes.

**Fix.** While the round is empty, a ground core also publishes at the last tick from which a status reaches each departing carrier. That costs one write for each such pass. A restart within that tick still loses the pass.

**Test.** `test_carrier_leaves_its_station_with_a_status_for_a_relay_that_has_just_restarted` in `tests/protocol/test_station_links.py`.
