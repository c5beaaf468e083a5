# A deadline, or a generator deep in a library, went unnoticed

## Symptom

A layer, a plug-in or a policy that computed something else after a deadline in wall time finished with exit 0, and with another digest on each run.
So could a layer whose library drew from an unseeded generator in a few steps, two calls deep.

## Cause

Every repetition followed its call at once, so both were on the same side of the deadline. The names of clocks and generators were read only in the user's code, and
one level into installed packages.

## Fix

| Option | Decision |
|---|---|
| Replace the clocks | Rejected: it [broke valid code](paused-clock-breaks-valid-code.md). |
| Store a real round's plan and base version, and repeat it | Rejected without a trial: it costs 40 sensor steps where the trial round costs one, and the first round has base version 0 too. |
| Repeat the trial round, with its commit | Chosen. A worker spends 1% of its time on it, so a long job fails soon after the deadline, and the coordinator repeats it at the end, so no deadline falls after the last check. |
| Evaluate in that trial too | Rejected: an attribute that only evaluation sets would then make every training pass run twice. The coordinator compares the stored logits of version 0 at the end instead. |
| Repeat each pass that enters an installed package | Rejected: it doubles the cost of every timm and Hugging Face model. |
| Trace which functions a pass runs, and read their names | Chosen. It follows `getattr`, callbacks and any depth, and inspects no object. Only passes 1, 2, 4... are traced. |

A policy has no trial, and lives in the hosts. Each call repeats the first one. The message's text is now built only after a failure, which had formatted the option at every call.

A sample cannot find everything: `docs/reference/extending.md` states what is left.

## Test

`tests/plugins/test_rare_effects.py` and `tests/experiment/test_unobserved_effects.py`.
