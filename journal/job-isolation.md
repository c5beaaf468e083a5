# Keeping a job's result its own

## Problem

[Standing hosts](standing-hosts.md) ran the factories of up to 24 jobs in one interpreter. A model with a cache at
module level gave seed 2 a recall of 0.200 in a sweep and 0.567 alone. A layer that disabled grad mode and raised
gave a later job 0.400 instead of 0.517. Both verdicts were clean. A selector that slept held every job of its
hosts for 20 minutes.

## Options

| Option | Outcome |
|---|---|
| Save and restore known globals around each call | Not built. The list has no end, and it cannot stop a call that blocks. |
| Import the user's modules once for each job | Not built. It leaves the state of PyTorch and NumPy shared. |
| Hosts of its own for every job with a factory | Exact, but a sweep of a small standard model would pay for every job's forks. Kept at first for policies' factories. Every job now needs only [workers of its own](shared-jobs.md). |
| Send clean hosts a copy of the model, from a coordinator that has called the factory | Not built. A job alone forks its hosts from that coordinator, so they would inherit what the factory changed, and a sweep's would not. |
| **Call the factory in a disposable child, alone as in a sweep** | Chosen. No process of the job has run the user's code, so there is no state to differ. |

The copy could silently omit a part of the model, so three tests precede its use. Its pickle names only classes and
functions of the standard library, NumPy, PyTorch and this package, and no tensor has a hook. A profiled step in the
child enters no other module, which finds a patched method. The copy repeats that step bit for bit, which finds a
changed setting of PyTorch. If one fails, the coordinator calls the factory itself. A setting that does not alter that
step, such as flushing denormals, is dropped in both cases.

The sweep's check tells the scheduler which kind a model is. It samples the jobs, so each coordinator decides again,
and restarts if it needs the user's code and was given standing workers.

## Cost

A sweep of 6 seeds and 5 versions, on 12 satellites and 4 relays. CPU time of the whole command and peak PSS, sampled every
0.7 s, for release cdc722c and this change alternately. The machine was overloaded. The first two rows' digests equal the release's.

| Model | Hosts now | Release, CPU s | Now, CPU s | Release, MiB | Now, MiB |
|---|---|---|---|---|---|
| Native kernels only | Standing | 23.9, 21.0, 20.2 | 17.7, 19.3, 17.9 | 894, 902, 897 | 655, 661, 654 |
| With an `nn.PReLU`, in PyTorch | Standing | 25.9, 20.2, 22.1 | 18.1, 19.5, 19.0 | 958, 976, 965 | 740, 751, 758 |
| With a custom layer | Its own | 26.7, 20.8, 21.2 | 24.5, 25.6, 23.8 | 971, 971, 975 | 773, 953, 1,045 |

The child was expected to cost only a fork. But the second row first took 29.4 s against 20.2 s: a process's first backward
pass imports SymPy, so a world took 1.17 s of CPU instead of 0.14 s, and now did so in two processes. The fork server
now imports it once. Without that, the first row took 22.9, 21.3 and 20.4 s and 531 to 538 MiB, against the release's
23.4, 19.5 and 21.5 s. So isolation by itself gains memory there, and the import gains the CPU time.

Hosts of its own cost a job more in a larger fleet, since it forks one for each node. That was not measured here.

## A blocked job

The user's code can no longer block a shared host, but it can occupy the machine's budget. A blocked job cannot be told
from a slow one: it may spin, and a download uses no CPU. So a sweep's job or check that has a factory is killed after one
`runtime.hang_timeout_s` without progress. The job runs again last, on its own hosts, with the long timeout, so a slow job
loses one attempt at most. A killed check leaves its jobs' size unknown, and they run one at a time.
