# Compressing the logs

## Problem

A version of the field job (200 relays, 0.5% loss) wrote 714 kB to `history/` and `links/`, of a
budget of 1.5 MB for the whole run directory. Every client writes its own log, one frame for each
slot, and a kill at any byte may cost only the last frame. Watermarks, checkpoints, forks and the
copies from a cluster all name a log by its length.

## Options

kB a version, on the logs of 15c6c52e, which had 6,300 frames a version. The times are CPU
milliseconds a version on a busy machine.

| Option | Relays | Sensors | Links | Sum | ms |
|---|---|---|---|---|---|
| Plain | 125 | 475 | 95 | 695 | |
| Each frame alone, zstd 1 | 118 | 234 | 65 | 417 | 19 |
| One stream, flushed after each frame: zstd 1 | 77 | 202 | 47 | 326 | 18 |
| The same with zlib 1 and a window of 4 KiB | 66 | 173 | 41 | 280 | 36 |
| The same with zlib 6 | 65 | 156 | 37 | 258 | 46 |
| Whole files, zlib 1 | 56 | 145 | 36 | 237 | |

A relay's frame has about 70 bytes, half of them a digest that its previous frame also has. So only a
stream helps there, and zlib's flush is shorter than zstd's block header. zlib also needs no
dependency, and 30 KB for each open log.

Rewriting whole files at the end, or in the background, was not built: it changes the lengths that
the checkpoints hold, and saves only a further tenth.

A stream restarts every 4 KiB, and each frame has the distance to that start. So a resume and
`verify` can begin at any frame. Segments of 8 KiB saved 1%. A writer also restarts if the file's
length is not the one that it left, as after a failed write, or when its node was in another process.

## Steps as columns

Once lossy rounds were scheduled, a version had 2,250 frames and took 254 kB. The sensors' 22,000
rows were 133 kB of that, although a round is one frame.

| Sensors' frames | kB |
|---|---|
| Rows, zlib 3; zlib 6; zlib 9 with larger segments | 130; 119; 117 |
| Columns of int32, zlib 6; the same in byte planes | 70; 87 |
| Columns of the narrowest width, with absolute times | 68 |
| The same with each time's distance to the next, in their common unit | 61 |

Columns as MessagePack lists of integers were as small, but reading them took 420 ns a row, against
about 300 for one byte string a frame, and 600 for rows that become objects first. The gain in speed
needs readers that take matrices (`RowGroups`).

## Result and cost

178 kB a version: 70 for the relays, 61 for the sensors and 47 for the links. The relays' part is
mostly digests, checksums and frame headers.

Writing a version's logs takes about 55 ms of CPU on a busy machine, where the version takes 2,700.
Of the 120 us for a round's steps, 55 are the packing. The three passes over the history, for the
summary and the verdict, get back about 20 ms.
