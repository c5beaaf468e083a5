# `verify` started a relay's download on a grid

Found by comparing D with the search of `checker/`.

## Symptom

With carriers, `verify` could pass a delivery that was late by up to W/64 for each download or part. If the delayed start then missed a pass, the bound was later still: by 60 s for one upload in parts, with W = 100 s.

## Cause

A relay's own transfers had sampled starts. Only a whole upload could also start at the time asked for.

## Fix

A transfer starts with its pass, at the time asked for, or when its satellite gets the status. The last is the inverse of that satellite's profile, which is monotonic between two crashes, and a crash ends a pass. The samples are gone.
Each part takes the transfer that ends first. For an upload, the highest arrival is lowered until the parts no longer fit.

Rechecking only the waits within a step of their deadline was rejected, because a missed pass makes the error larger than a step.

In 19 seeds with 40 times each, U stayed the same, and D fell by up to 48 s. At one time of a lossy seed it rose by 1.6 s, to the value of `checker/`: a sampled start had avoided a loss.
The two checkers still count a loss near a hop's ends differently, so D, like U, can be below that of `checker/`. That is usually under W/64, but an independent review found 41.5 s in seed 3577100002, where W/64 is 1.5 s, and a U that is 354 s above in seed 3577100000. Both predate this fix. At other times, the first seed's U and D are up to 632 s and 607 s above. None of these was traced, and the second seed is an expected failure.

The verdicts of those seeds took 16.7 s of CPU time before and after. That of a lossy job of 22 hours took 1.4 to 1.7 s before, and 0.7 to 1.4 s after, in three runs each on a busy machine.

## Test

`test_bounds_agree_with_the_checkers_search` and the three tests after it, in `tests/verify/test_carried_restarts.py`.
