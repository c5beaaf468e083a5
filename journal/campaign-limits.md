# The campaigns' targets, and where 5a3c2b2 stood

The manual listed each target beside its figure, which made it a scorecard. It now has the figures
only. The targets below are also the limits at which the scripts exit with 1. All figures are from
5a3c2b2 on wildlife30, on 8 cores.

| Script | Figure | Measured | Target | |
|---|---|---|---|---|
| `scheduled_faults.py` | Longest commit gap | 572 s | 3W = 1,044 s | met |
| | Longest takeover | 89 s | W/2 = 174 s | met |
| | Final macro recall, against no faults | 0.600, 0.598 | within 0.03 | met |
| `takeovers.py` | Longest takeover with the candidate lost | 166.5 s | 174 s | met |
| `fault_cost.py` | CPU per clip, over `lab.toml`'s | 1.46 | 1.3 | **missed**; see fault-campaigns.md |
| `kills.py` | Signals without a hang | 1,229 | 200 | met |
| `mobility.py` | A moving sensor's steps, over a fixed one's | 0.63 | 0.5 | met |
| `burst.py` | Longest wait for inclusion | 5 versions | 8 | met |
| | The slow region's inclusions and weight, over the others' | 1.08 to 1.12 | 0.8 | met |
| | Complete uploads accepted | 100% | 90% | met |
| | Exclusive species' recall, over unconstrained links' | 1.00 | 0.8 | met |

One more target has no script limit: one tenfold job on eight machines was to be 3 times as fast as on
one. It was 1.9 times, a **miss**; cluster.md has the reason.
