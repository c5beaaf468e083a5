# The test of rare branches failed by chance

## Found by

The project's own CI: `test_seeds_reach_every_rare_branch` failed after about one in five protocol changes.

## Symptom

The search of seeds ended without `refused_duplicate`, although the branch was still reachable.

## Cause

Any protocol change redraws every seed's schedule. Of 64 seeds of their profile, none reached `refused_duplicate` or
`stale_before_upload`, and one reached `corrupt_blob_found`. At least 10 reached each of the other 21 branches.

## Fix

Those three have a directed trial each, which forces the order of events and must keep every promise. The search did not
judge its seeds. The other branches are still searched, in up to 1,000 seeds. Earlier attempts, a higher limit and a list
of known seeds, only lasted until the next change. A campaign still requires all 24.

## Test

tests/seeded/test_rare_branches.py
