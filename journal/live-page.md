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
