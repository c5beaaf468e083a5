# A superseding commit was unguarded, and delayed a readmission

## Found by

A code review of the commit that supersedes a write.

## Symptom

No test failed if that commit dropped `old_members`, and so skipped the joint quorum. It also superseded the readmission of a
restarted replica, so that the record tolerated one loss fewer until the commit's blobs had crossed.

## Cause

The replicator asserted how a change of replicas begins, but not how it ends. The aggregator looked for a restarted replica in
`record.members`, but during its readmission the earlier incarnation is in `old_members`.

## Fix

`Replicator.start_write` asserts that `old_members` stays until both sets have stored the joint record. The aggregator examines all
voters, in two places: a commit that is due neither supersedes a readmission nor ends it. Changing only the first, as the review
suggested, would still have sent the final record with the commit's blobs. Such a commit now waits for up to two writes without a
new version.

## Test

tests/protocol/test_superseding_commit.py, and the mutation `superseding_commit_skips_joint_quorum`.
