# Average precision and AUROC of the relays' models

With a local classifier, a target on either area was judged on the untrained shared head. In the test's job its macro average precision stayed between 0.37 and 0.47, while the relays' models reached 0.90.
Unlike a recall, an area needs negative clips, so it had to be decided which clips those are.

| Option | Result |
|---|---|
| The whole split, as in `evaluate --relay` | Not built. A personal head would be judged on species that its relay never hears, against the rule of every other local metric. In the default fleet each relay's model would run on 1,800 clips instead of 360. |
| Only if `[stop]` names an area | Not built. An extension or a fork can change `[stop]`, and the evaluations in a checkpoint would then lack the column. |
| The clips of the relay's own species | Chosen. It needs no further forward pass. |

Its drawback is that a local area is not comparable with the version's, which has more negatives: version 0 of the test's job has 0.66 and 0.41. A relay with one species has no negatives, and does not count.

Sums over parts of a split no longer suffice, so a relay's logits are kept until the last part of the features. With one part, the usual case, none is kept.
An evaluation of the default fleet with a local head took 0.214 to 0.217 s of CPU time before, and takes 0.26 to 0.39 s (three runs each, on a busy machine). Version 0 takes 0.19 s instead of 0.03 s. Jobs without local tensors do no further work.
