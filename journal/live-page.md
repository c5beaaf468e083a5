# The live page and the map

| Problem | Options | Choice |
|---|---|---|
| Drawing the live page | A JSON interface with a client that renders it, or the report's template on the server | The template. The page fetches itself again, so each table and curve is written once. |
| Curves of 10,000 versions | Read all of `metrics.csv` for each request, or seek to a sample of its rows | Seek. A request then costs the same for any length. |
| Who may read it | A token in the address, or the loopback address and a check of the Host header | The latter. The header stops DNS rebinding. Other users of the machine can read the page. |
| Satellites' positions on the map | Samples at a fixed interval, or mean elements at a few times | Elements, from which the page computes positions. Their size hardly grows with the job. They are within 0.4 degrees of SGP4, and 0.5 in a job of 51 days. |

## Measurements

A job of 10,000 versions, 30 species and 6 relays, on four cores of a busy machine:

| | |
|---|---|
| A request to `watch` | 0.1 s of CPU, 31 kB |
| `report.html` in Chromium | 6.8 MB, mostly figures. It loads in 0.55 s, and a step of the map takes 0.02 s. |
| Writing that report | 103 s of CPU. This was not profiled. |

`watch` on a running job of each benchmark fleet, with a request every 2 s until the job's report was written. These are single runs on four heavily shared cores, so the wall times are upper bounds.

| | `lab.toml`, 4 versions | `tenfold.toml`, 2 versions |
|---|---|---|
| A request's mean CPU time; its longest wall time | 9 ms; 33 ms | 13 ms; 61 ms |
| The server's RSS | 97 MiB | 97 MiB |
| `report.html`, and its load in Chromium | 1.3 MB, 1.6 s | 2.9 MB, 2.2 s |
| A step of the map | 0.05 s | 0.38 s |
