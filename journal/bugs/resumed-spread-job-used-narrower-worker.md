# A resumed spread job computed on a narrower worker

## Found by

A review of the jobs on mixed clusters.

## Symptom

A spread job left out a worker with a narrower instruction set, but used it after a resume, so its digests could differ.

## Cause

Any worker may hold the interrupted job's disks, so each gets an agent. Every agent then got nodes.

## Fix

The root collects the disks from all agents, and then disconnects the narrower ones, unless no other is live. A disk that stays there is a fenced one, which the complete job deletes.

## Test

`test_resumed_spread_job_leaves_out_a_narrower_machine` in `tests/cluster/test_mixed_instruction_sets.py`
