# Reusing a sweep's jobs, and the columns of results.csv

## Problem

A changed `[energy]`, a new grid key and a renamed study each ended with exit 2, twice with advice to delete a finished
job. results.csv had no bytes, energy or waits, so a study of the cut showed nothing.

## Choices

- **A reused job keeps its directory's name.** Wrong guess: it should take the name that the new grid gives it. The first
  version renamed it, which broke every path to the job that the user had. The swept keys are in results.csv anyway.
- **Equal jobs in one sweep are copies**, without hard links, because an extension appends to the logs.
- **Paths stay absolute.** Relative paths would survive a move of the whole study, but not of one job. So a missing file is
  looked up under the job's parent directories, and accepted only with the recorded SHA-256.
- **The quantities come from the checker**, which has every log in memory. On a job of the lab's fleet they add 5 ms of CPU
  to its 520 ms. The job's own process would have had to read the link logs. The price is that `--no-verify` omits them.
- **No central job is added automatically.** It costs as much as a federated job, so the sweep must ask for one.

## The orbital phase

Every seed used to start from one phase, so the spread over seeds omitted it. The phase now advances by the golden angle
with each seed. Unlike a random draw, that spreads three or five seeds evenly, and leaves the default seed's results as they
were. It follows `world_seed`, so a user who has fixed the world keeps the same contacts across seeds.
