# Satellites as clients, rounds without a deadline, and the user's commit rule

## Problem

The papers that this simulator is compared with (FedSat, FedBuff in orbit, FedSpace) train on board and aggregate on the ground. The fleet could not
express that. Their rounds also last hours, and P4 cut every round to three pass windows: under `all`, no version of the ten-satellite test fleet held every client.

## Clients on board

| Option | Result |
|---|---|
| A new node that is carrier, relay and sensor | A second training loop, with its own histories and checks. Not built. |
| Relays on the satellites' ground tracks, by `fleet.trajectory_path` | Relays would see other satellites, and W would be that of a permanent link. Not built. |
| The existing relay and sensor, behind a permanent local link | Chosen. The carriers' protocol, the verdict, checkpoints and forks needed no new rule. |

The setting is resolved into ordinary ones (`Scenario.resolve_onboard_fleet`) when the world is built and when `verify` loads the run. Resolving it in the stored scenario was rejected:
that file would hold 100 Gbit/s under keys that are refused, and `--set fleet.relay_site=region` on it would keep them.

Each satellite is a region. One region for all, or one for each plane, reads better, but relays estimate a pass's load as that of their whole region.

**Wrong guess:** that the carriers' relay already behaves as FedSat's client, which leaves a pass with a model that has its own update. In a job of 254 versions, 223 of the 254 later
contributions (with the drain's) were trained on an earlier version than the one that merged their predecessor, 216 of them on the one just before. The relay's query was answered from the new status while its version was still
on the station's link. On board, the relay now waits for the status's latest version, for at most W/2. The FedSat test asserts that.

## No deadline

| Question | Options | Choice |
|---|---|---|
| How a round waits | An infinite `round_us`; a nominal one, whose close is ignored | The latter. Plan horizons, snapshots and liveness checks are multiples of that period. |
| The drain's last round is never complete | Let it time out; close it on schedule once training has stopped | The latter, so the aggregator reads the stop that relays already get. |
| A relay's contribution is refused, and it trains only once on a version | Fail at `stop.max_commit_gap_s`; close the round | Close it, when every relay has an outcome on the latest version. The same rule ends the round of a plug-in that never closes. |
| A relay that is gone | Skip it after a timeout | No. That is the deadline. |

`verify` gets stricter in one way: without a deadline, every short version needs a rotation, a refusal or the drain.

## The commit rule

| Option | Result |
|---|---|
| `should_commit(round)` at every tick | A search in every 40 s of simulated time, and a resolution of one tick. Not built. |
| A schedule that the rule keeps, in the record | New replicated state, with its own size limit and fork rule. Not built. |
| `get_close_time(round)`, a pure function, asked when the round changes | Chosen. A new aggregator asks again, and the policies' checks and remote calls apply unchanged. |

Its argument is plain data, because nodes on shared hosts call plug-ins in the coordinator. So the plan's future is a list up to `round.commit_horizon_s`, not a function.
FedSpace's learned utility needs the training loss, which the aggregator does not have.

## Checks

The examples are compared with plain PyTorch from version 0. Each satellite holds one clip many times, so that its batches do not depend on the sampler.
The formulas of FedSat and FedSpace were written from memory of the papers, of which only the abstracts could be opened. A third-party Chinese translation of the FedSat paper, found later, has the same update as its equation 7, and does not say what a satellite's first previous model is. FedSpace remains unchecked, and the manual says so. One third-party FedSat subtracts the satellite's base instead of its previous local model, which does not unroll FedAvg.

90 random jobs, with each commit rule, with and without the deadline, on board or in regions, and with losses and faults of carriers and servers, all finished without a violation.
