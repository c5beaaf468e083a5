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

## Limits

`north/owl/` has the same structure as the documented `owl/north/`, so only names such as `site_2` reveal a level of sites.
The printed list of classes shows the rest.
