# A week's sweep on separate machines

## Question

One machine with network namespaces has no spare cores for 16 workers, one disk, equal CPUs and a network without limits. So it cannot answer these:

1. Does `week.toml`, cut to one simulated day, keep 85% of the summed rates of 16 machines of 8 cores? Its 40 jobs do not divide by 16, and the machines differ in speed.
2. Do the loss of one worker, a restart of the scheduler and a launcher that is cut off for two minutes together cost at most 10% beyond the lost capacity, with equal digests?
3. Does `models.toml` run there, with TLS?

The smallest cluster for that has the 16 workers, a launcher, and a scheduler from which the launcher can be cut off.
