# Reading other tools' labels

## Problem

Five layouts of BirdNET and BirdCLEF gave wrong classes with exit 0. Each reader passed a label's text on as one species, and the
command printed only the number of classes.

## Options

| Option | Result |
|---|---|
| A rule in each reader | Rejected. Lists and `nocall` occur in directory names, indexes and Raven tables alike. |
| Refuse every label with a separator | Rejected. It refuses BirdNET's Audacity labels, `Strix aluco, Tawny Owl`, and every real BirdCLEF file. |
| Split at every separator | Wrong for `Owl, Tawny` and `Black and white Warbler` |
| Split at spaces if each word has the form of an eBird code | Wrong for `common cuckoo`, whose words have six letters each |
| One step after all readers, in which the data set's other labels decide | Chosen |

`;`, `|`, brackets and a comma without a space always separate, the last as in BirdNET's training directories. A weaker separator does if
every part is a label alone, does not if none is, and is an error in between.

`nocall` and `-SPECIES` reuse the entry of an annotation file without rows. So they can never label a clip that holds another row's
call, which a segment with the no-call class could. A counterexample may hold an unknown species, so it is used only with `--no-call-class`.

## The level of the species

Lists of words first decided which level has the species: containers, groups, types of sound and directions. The first level that no list explained was taken, so each gap gave wrong classes, and five reviews each found new words.

| Option | Result |
|---|---|
| Longer lists | Rejected. `north/owl/` and `owl/north/` have one structure, and sites have any name. |
| Take the level whose names recur below several parents | Wrong for `owl/Positive/` and `owl/song/` |
| Require `--layout` below one level | Rejected. It refuses BirdCLEF's layout, and every one with splits. |
| Count the levels that could be the species, and refuse if there are two | Chosen |

The remaining patterns (splits, dates, numbered folds and sites) only remove a reading, so a gap in them causes a refusal. A deeper level is no reading if no two parents share a name in it, and its names are serial or most recordings lie above it.

The same holds for labels. A list of 44 adjectives told `little cuckoo` from two codes, and any word with a digit proved a list, which split `OVEN 1`. Now a space separates only once a label consists of other labels, or of full codes with a digit.

## Limits

The manual accepts `260501/owl/` and `2026-05-01/4765/owl/`, which have the structure of ids with sites. Refusing both would break those layouts, so they stay dates if they share a species, and six digits only as nearby YYMMDD since 2020.
`OVEN MALE` has the structure of a list of codes, and `owl/Negative/` that of `owl/juvenile/`, so short lists of words tell them apart. Those only refuse a label or skip a recording, and an unlisted word stays a code or a subdivision.
