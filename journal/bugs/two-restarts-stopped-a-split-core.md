# Two restarts stopped a split core for good

## Found by

A grid of pairs of restarts, after an independent tester's lead.

## Symptom

Satellite 0 meets 1 and 2, and then 3 and 4, in turn. After restarts of 20 s of satellites 1 and 3, with intact disks, nothing committed again. All 4 tried timings failed.

## Cause

Only a restarted replica could take a term that spans several meetings, and neither of these meets three others. Satellites 0, 2 and 4 had their votes, but an election needs them connected at one time.

## Fix

A replica with a vote [takes that term](../self-readmission.md#restarts-of-the-outer-replicas) if its pre-vote shows a restarted member, and it meets a quorum before the plan connects one. The commit gap is then 346 s with meetings of 60 s, and 1,055 s with 240 s.

## Cost

None until a restarted replica answers a pre-vote in a partitioned plan.

## Test

`test_common_replica_readmits_one_replica_of_each_pair`
