# A round's files travel ahead of its result

## Problem

A pool's results were merged at once, while the files that its rounds had read and written waited in an outbox for up to a checkpoint's interval.
An independent test destroyed that machine, and the finished run lacked 200 of its 300 inputs.

## Options

| Option | Result |
|---|---|
| Collect every pool's outbox before the job is complete | A destroyed machine has none, and a root on a worker ends without the launcher. |
| Count every file of the snapshot as an input once a pool is lost | It saves no artifact, and an edit of a notebook would then refuse a resume. |
| No pools for jobs with the user's code | Those are the jobs with the longest rounds. |
| Send the changes on the pool's own connection, before each result (chosen) | The root adds them to its workspace, so its next checkpoint or its summary follows them. |

The pool must scan its workspace for that. It holds results so that scans take at most a quarter of its dispatcher's time, and sends only the end of a file that has grown.
Forked workers share one queue of inotify events, so one could take another's event and log it after that one's result. A lock, taken only if there are events, closes that gap.

A pool's outbox remains for rounds whose results never arrived, and is collected last. The threads that collected it periodically are gone.

A spread job's agents send their changes with each probe's reply, once a second, before each version is published, and at the end. With the probes alone, a toy job
was three versions ahead of its files. The hosts' messages still do not wait, so a machine that is destroyed between a relay's upload and the next of those loses that round's files.

## Cost

A toy job of 150 versions, whose 900 rounds all ran on three pools, on four shared cores. The releases alternated, three runs each, and the newer one also had the records' checksums.

| Study | ce4b07bf | With this change |
|---|---|---|
| An algorithm that writes nothing, in a study of two files | 14.5 to 15.2 s | 14.6 to 17.1 s |
| One that appends to a log in each round, in a study of 900 files | 14.4 to 15.8 s | 17.6 to 20.3 s |

So the scans add about 20 to 30 ms to each version there. A job without the user's code in its rounds scans nothing.
