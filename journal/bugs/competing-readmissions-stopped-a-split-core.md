# Competing readmissions stopped a split core

## Found by

An independent campaign of random contact plans, after [the previous fix](two-restarts-stopped-a-split-core.md).

## Symptom

Each of five satellites in turn meets the next two for 240 s. After two restarts of 20 s, nothing committed for 12,000 s and the job failed. Before that fix, the commit gap was about 3,000 s.

## Cause

Every voter that met a quorum over time took a readmission term, although the restarted replicas could do so themselves. Each higher term ended the others: 44 began and 42 were abandoned.

## Fix

A voter takes the term only if the plan lets no restarted replica meet a quorum first. In six pairs of restarts, 2 or 3 terms then begin, and the longest commit gaps are 617 to 3,019 s. They were 617 to 3,017 s before the previous fix.

## Cost

A voter also yields to a restarted replica that has failed again, because it has only the plan. Two restarted replicas can still end each other's terms.

## Test

`test_voter_takes_no_term_if_a_restarted_replica_can_readmit_itself`
