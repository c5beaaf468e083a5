# A second user could not continue a sweep's jobs

**Found by** an independent test with two users of one group.

**Symptom.** Under `umask 022`, `--join` could not install a result in a directory of a plain `sweep`, and a plain `sweep` could not lock a joined job. Under `umask 007`, a joined job's files had the user's primary group.

**Cause.** Only a joined command let the group write, and only directories. Its jobs run in a local directory without the output's setgid bit.

**Fix.** Either command lets the group write a job's records, when it stages or unlocks the job, if the group may write its directory. The local directory gets the output's group and setgid bit. The first version omitted `figures/`, which the report now shares when it creates it, and a job under `run`. A command without `--join` that is killed still leaves directories that only its user may write. A snapshot's file is still no more readable than its source.

**Cost.** One `stat` for each job, and in a directory that a group may write, two more and a `chmod` for each file.

**Test.** `tests/joining/test_shared_group.py`.
