# A refusal that its relay never learned gave a false violation of P2

## Found by

An independent campaign of corrupt relays and restarts, with `round.commit_rule = "all"` and no deadline.

## Symptom

"version 1 holds 3 contributions" for a correct job. The core had refused the fourth for a defect, and its relay had lost its disk before a carrier brought that refusal.

## Cause

`verify` explained a short version only by `contribution_refused` rows. It also counted a relay twice if one attempt was refused and the next was merged, and so passed a version that was really short.

## Fix

A sent result that was never merged also counts if its own rows show the defect, by zero checksums or by its norm. A relay that is in the version explains nothing, nor does a result that was sent after the version closed, which a later review found. `checker/` does not judge a version's size.

## Test

`test_refusal_that_its_relay_never_learns_explains_a_short_version`, `test_version_that_omits_a_valid_result_violates_p2` and `test_defective_results_sent_after_the_close_explain_no_short_version`
