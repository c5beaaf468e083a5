# Keeping processes between the jobs of a sweep

## Problem

With the default strategy a lab job is only 7 versions. Of its 75 core-seconds, about 17 did not
depend on that number: 3 for forking 312 processes, 7 for their first page faults, and 7 for their
exit. A job took 1.1 million page faults, each of about 8 us under nested paging.

## Options

Single runs on 12 busy cores, except the last.

| Option | Result |
|---|---|
| `malloc_trim` before forking | 24 MB fewer pages to map in each child, and 100,000 fewer faults; no gain above the noise |
| Huge pages for the children's heaps | Slower: 1.5 core-seconds more before version 0. A first touch cost 8 ms a huge page, probably because the hypervisor had taken the free memory back. |
| Killing six processes at a time | Exits fell from 10.3 to 7.5 core-seconds, on 32 cores |
| Keep the processes, and let each build the next world | Rejected: 41 ms a process with warm caches, or 13 core-seconds a job |
| Keep the processes, and map the coordinator's world | Chosen |

Twelve jobs on 32 idle vCPUs, `89b8fbd` and the pool in turn:

| | Wall seconds | Kernel core-seconds |
|---|---|---|
| New processes for each job | 58.8, 47.2, 47.1 | 317, 201, 207 |
| Pool | 47.2, 43.5, 44.0 | 146, 122, 123 |

That is 7% of wall time, where a run on 12 busy cores had promised 23%. Three of those twelve jobs
still fork.

## Design

The coordinator pickles the world into an anonymous file that its children inherited, with the
arrays out of band, and the hosts map it. No pickle crosses a socket or enters a run directory.

The learner is built again in each host. Its gradient tensors are views of one vector, and a pickle
would silently make them separate arrays.

A job with a user's code or with PyTorch neither takes nor leaves a pool, because module-level state
could carry over and make a result depend on the order of jobs.

## Failure

The lab's sweep gave the right digests at once, but the first test with the tiny fleet failed: a
cached block of moves held memory views, which cannot be pickled. The tests now send every kind of
input file through a pool, and compare the digests with those of new processes.

Two more faults appeared later. A smaller job could take over a large idle coordinator and be counted
as small while the old hosts still lived, so a coordinator is now reused only for an equal size, and
the scheduler starts jobs of one size in succession. That order was not timed by itself. And
coordinators kept earlier jobs' worlds: over 104 jobs their descriptors grew from 62 to 89, and now
stay at 27.
