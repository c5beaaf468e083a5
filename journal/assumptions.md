# Assumptions about what the code relies on

Each assumption was read against the dependency's documentation or source, and tried where an
experiment was possible. Versions: Linux 6.18, SQLite 3.40.1, sgp4 2.27, PyTorch 2.13, NumPy 2.4.6,
distributed 2027.1.0. Jobs are `tests/scenarios/tiny.toml` unless stated.

## SQLite and files

| Assumption | Source or experiment | Result |
|---|---|---|
| In WAL mode, `synchronous = FULL` syncs each commit, and `NORMAL` does not. | `strace` of `Database.commit`, switching both ways and reopening | Holds: one `fdatasync` of the log for `FULL`, none for `NORMAL`. |
| A new database's name survives a power loss. | The same trace | **Wrong.** SQLite syncs `nodes/satellite-N/`, but nothing synced `nodes/` or the run directory's parent. Both are synced now. No test cuts the power. |
| A failed statement ends its transaction. | SQLite's "Transaction" page: it may undo only the statement, and recommends `ROLLBACK` | **Wrong, and it could lose data.** The `VACUUM` at the job's end then failed with `SQLITE_ERROR`, which counts as corruption and erases the disk. Reproduced with an unbindable value; a full 8 MB tmpfs happened to roll back. Commits now roll back on any exception. |
| A failed write is reported with its cause. | Full tmpfs; `ulimit -f` with `--processes 1` | Earlier commits stayed readable. **But** the compaction replaced the cause by "changed from outside". It is best effort now. |
| Any output path works. | `MAX_PATHNAME` is 512 in SQLite's Unix layer; paths of 330 and 530 bytes | **Wrong** above 504 bytes: each host took it for a lost disk, until "died 25 times". It is now bad input. `?`, `#`, `%` and spaces work. |
| No connection crosses a fork. | Read: the coordinator opens a disk for one read at a time, and hosts open theirs after the fork | Holds. |
| A log's only invalid frame can be its last. | One flipped bit in a frame's length | **Wrong.** The reader dropped all later rows and the writer deleted them. It now searches for a later valid frame. A header checksum would have changed the format; asking the MessagePack decoder whether the rest is truncated missed some random overwrites. |
| The history outlasts whatever the disks outlast. | A killed job, with the last 30% of each log cut off, resumed | **Only for kills.** Logs are not synced. The job finishes, but the verdict has 36 false violations of P2 and P4; without the cut it has none. Not fixed: it would add a sync to every relay's commit, and the error is on the safe side. |

## Orbits

| Assumption | Source or experiment | Result |
|---|---|---|
| TEME becomes Earth-fixed by a rotation through GMST, with UTC for UT1 and no polar motion. | Skyfield 1.55's ITRS positions of 76 Spire satellites over 7 days | Holds: at most 18 m apart, with UT1 − UTC = 0.035 s. At that difference's limit of 0.9 s it would be about 0.5 km. |
| Our parser and `sgp4init` arguments equal `twoline2rv`. | 30 cases of `SGP4-VER.TLE` over 2 days; 3 more are refused for their checksums | Holds: 4 mm apart, and the same error codes (1, 4 and 6). |
| An SGP4 error is not permanent, so the first one must be latched. | The same cases | Holds: 2 report success again later. |
| A Walker altitude can be converted by Kepler's law. | The lab's constellation at 580 km, for a day | Holds: 573 to 585 km, mean 579.9. |
| Every OMM record holds SGP4 elements. | Read: only `EPHEMERIS_TYPE` was checked | **Wrong.** Another `MEAN_ELEMENT_THEORY`, `REF_FRAME` or `TIME_SYSTEM` was propagated silently. It is now refused. |

## Fork and threads

| Assumption | Source or experiment | Result |
|---|---|---|
| PyTorch has one thread when the coordinator forks. | A model factory with `torch.set_num_threads(4)` | **Wrong.** The job hung until it was interrupted after 60 s. The count is reset after importing any factory and after calling a model's. |
| The number of BLAS threads changes no result. | `a @ a.T @ a`, `v @ v` and a norm with 1 and 4 threads | **Wrong:** all three differ. Jobs set one thread, but `orbitsplit verify` did not, so a user's strategy could be judged falsely. It now uses one. |
| `PR_SET_PDEATHSIG` follows the creating thread, and a fork clears it. | `prctl(2)`; SIGKILL of a launcher | Holds: each child sets it again and compares its parent, and no process remained. |

## Dask

| Assumption | Source or experiment | Result |
|---|---|---|
| Two calls never share a result. | `Client.submit`: `pure=False` gives a random key | Holds. |
| Dask runs no job elsewhere on its own. | The scheduler retries a task 3 times (`allowed-failures`), but `workers=` pins it | Holds. The launcher retries. |
| Scattered inputs stay valid for a worker's address. | A worker killed and restarted with a fixed `--worker-port` | **Wrong.** Every attempt reused the cancelled future, and both jobs failed. Inputs are now sent again. |

## Sockets and memory

| Assumption | Source or experiment | Result |
|---|---|---|
| Socket paths stay below 108 bytes. | An output directory of 330 bytes | Holds, through `/proc/self/fd`. |
| 900 hosts fit `ulimit -n 1024`. | 200 satellites and 700 relays, 2 versions, as root | Holds. |
| `recv_fds` returns a descriptor or raises. | `ulimit -n 50` | **Wrong:** it returns none, which ended in an `IndexError`. The limit is now checked first. |
| A backlog that the kernel caps causes no deadlock. | `somaxconn` of 1 with 52 hosts, and of 128 with 900 | None seen. `connect` blocks, so two hosts with full backlogs could wait for each other until the hang timeout. |
| Shared buffers do not need `/dev/shm`. | A 4 KiB `/dev/shm` | Holds: the mapping is anonymous. |

## Contact plan formats

| Assumption | Source | Result |
|---|---|---|
| ION rates are bytes a second. | ION's description of adding a contact | Holds. |
| ION times are UTC or `+SECONDS`, and a leading zero is octal. | `ionrc(5)`; `readTimestamp` in ION's source calls `strtol` with base 0 | Holds. Hexadecimal is refused with a message. |
| HDTN's `rateBitsPerSec` is bit/s, `rate` is Mbit/s, and times are seconds. | `GetRateBpsFromPtree` and `ProcessContacts` in HDTN's router | Holds, **except** that HDTN reads `rate` only if the other key is absent, and we also did if it was 0. Fixed. |

Neither ION nor HDTN was run on an exported plan.
