# Passing satellites became replicas of a split core

## Found by

The lab's fleet on Spire's orbits, with crosslinks of 1,000 km and light training: 155 misses of P4 in 20 versions.

## Symptom

At 10,972 s and 11,055 s, satellites 25 and 57 replaced two silent replicas. Both were out of reach by 11,125 s, which left two votes.
The planned group had a quorum until 11,525 s, but the replicas could no longer move to it. No term began until 13,734 s.

## Cause

`fill_domains` completed the replicas with any satellite that was connected at that moment. The first guess, that the plan alone left the core without a quorum, explains only the remaining 5 misses.

## Fix

In a split job, a satellite that is no host must also be connected W later. Otherwise the silent replica stays.
The replicas of that job now follow the schedule. It has 5 misses, and its mean merges per relay and day rise from 11.1 to 14.1.
That run also had the [carriers' other fixes](../carrier-misses.md), which were not measured separately on it.

## Test

`test_passing_satellite_replaces_no_silent_replica` in tests/protocol/test_split_core.py.
