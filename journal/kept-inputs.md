# A continued job keeps its inputs

## The problem

A continuation compared settings and the hashes of files. Format 5 read three things differently from format 4, so equal files gave another world:

| File | Format 4 | Format 5 | Effect on an extended job |
|---|---|---|---|
| A last relay named `Average` | A relay | A summary row | Six relays became five. |
| `battery_wh` in `sensors.path` | Ignored | Each sensor's capacity | Batteries of 10 Wh became 0.0005 Wh. |
| A waypoint at 0, 0 | A position | A missing fix | Other contacts |

Format 6 changes readers again, so a patch for each would not last.

## Options

| Option | Assessment |
|---|---|
| Only compare, and refuse | It is safe, but the job can never continue, because its files may not change either. |
| Store the parsed tables in the run, and build the world from them | No reader keeps old behaviour. But formats 1 to 5 stored none, so they would need the old readers anyway, and a plan file can have 4 GiB. |
| Take the reading from `run.json` | Hosts, workers, pools, forks and `plan` build their world from `scenario.toml` alone. Each would need a second input. |
| A kept default that names the reading, and a comparison behind it | Chosen |

`runtime.reader_format` travels with the scenario, and a reader asks `get_reader_rules()`. It is in `[runtime]` because that table is no part of a job's identity in a sweep.
That also lets a user change it, which the comparison then refuses if the world differs.

## The comparison

`run.json` already had the counts, regions, positions, duty cycles, batteries and class names, so those are compared for every format.
Format 6 adds a digest for each remaining part: rates and tracks, sensors, the trace of moves, labels, the partition and the contacts.
For format 5, W, the passes' lengths and the classes' holders stand for the last two. Formats 1 to 4 have nothing for their contacts, and the verdict says so where they can differ.

Generated values are compared too, since a new NumPy may change a seeded stream. Floats are hashed as float32, so that another CPU's last bit refuses no job.
For orbits the digest covers the first hour's contacts, which the job has computed anyway.

## Several boundaries

`run.json` had one boundary, between an earlier format and the current one. A second migration would have replaced it, and format 5's versions would have been audited with format 4's formulas.
The history is now a list of periods, and each check names the format from which its evidence exists.

## A wrong guess

A fork of a migrated run of format 2 still replayed from version 0, and was refused. The copy of its events was encoded again, rows had gained fields, and the checkpoint's length no longer matched.
The bytes are now copied unless a fault gets another index.
