# A guide beside the reference

## Problem

`docs/` had over 65,000 words on 24 pages, nearly all of them specification. The tutorial had 773 words and reached none of seasons, stations, resumes or clusters.
Known issues filled over half of the README.

## Options

| Option | Result |
|---|---|
| A task section at the top of each reference page | Not built. A reader must already know which page has the task, and no test would use the features together. |
| One guide whose sections build on each other's files, with the specification under `docs/reference/` | Chosen: about 5,800 words. The README went from 1,692 words to about 800. |
| Also shorten the reference by a large share | Not done. On reading it, little was repeated: nearly every sentence is a limit, a format or a reason. It has about 62,000 words. |

Files appear as "Save this as `NAME`" with an ordinary code block, because the tutorial's shell here-documents lost the syntax colours. `tests/test_guide.py` extracts them.
Three quick tests load every scenario, parse every command and resolve every link. A slow one executes the commands, in 142 s on loaded cores.

## What running it found

- A fleet whose batteries are all empty at night is [late at each dawn](bugs/late-commit-at-dawn.md).
- A job with local tensors [printed a misleading recall](bugs/outcome-without-local-recall.md).
- PyPI's torchvision does not import beside PyTorch's CPU build, so `pip install timm` alone can fail. The guide says that the two must match.

One job combined recordings, seasons, solar batteries, a station, a user's model and algorithm, local tensors, the median, privacy and faults. It passed its verdict, and had the same digest after SIGTERM and a resume.

## Shortening the reference

The guess that little could be cut was wrong. Little was repeated, but much described how a check or a heuristic works, where a user needs only the rule and what to do when it fails.

| Option | Result |
|---|---|
| Shorter sentences with the same facts | Not tried again. That had produced the dense pages. |
| Drop what no user can act on, and leave it to the modules' docstrings and this journal | Chosen. The architecture page lost over half of its words, and the page on clusters 40%. |
| Drop the formulas of the merge and the verdict's exact rules | Rejected. The independent checker is written from them. The formulas have their own page, and the rules follow the promises. |
| Keep past figures with their commits | Rejected. They moved to [performance-figures.md](performance-figures.md) and [learning-figures.md](learning-figures.md). |

By `wc -w`, the reference went from 62,000 words to about 48,000, short of the aim of a third fewer. Of those, 6,600 are the generated list of keys and 2,700 the formulas.
The changelog went from 9,700 words to 4,700. Its earlier releases had listed fixes that no upgrade depends on, and settings that no longer exist.
